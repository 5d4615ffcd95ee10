# N1600: A rebuilt feed is renumbered if b1c5baa3 numbered a transfer of nothing

Status: open
Tests: `a_rebuilt_feed_has_the_numbers_of_one_that_numbered_a_transfer_of_nothing`

## How it showed

An independent review of the fix for [EX1](EX1-feed-renumbered.md) gave the lead. The test, which is expected to fail, adds such an entry by hand. It was not run with the release itself.

## Cause

b1c5baa3 numbered a transfer of nothing only if another change fell in the same look at the balance. No ledger shows which it numbered, and a feed now numbers none.

## What is left

That database and its backups keep their numbers. If every copy is lost, a back end's cursor is too high for the new feed, and skips as many credits. The feed refuses the cursor only until it has grown past it.
A cursor that names its entry, and not only a number, would let the feed notice. That was not built.
