# N1600: A rebuilt feed is renumbered if b1c5baa3 numbered a transfer of nothing

Component: wallet service
Status: fixed
Tests: `a_rebuilt_feed_has_no_number_that_b1c5baa3_may_have_given_to_another_entry`, `a_cursor_that_the_feeds_numbers_have_leapt_over_is_refused`

## How it showed

An independent review of the fix for [EX1](EX1-feed-renumbered.md) gave the lead. If every copy of such a database was lost, a back end's cursor was too high for the new feed, and skipped as many credits.

## Cause

b1c5baa3 numbered a transfer of nothing only if another change fell in the same look at the balance. No ledger shows which it numbered, and a feed now numbers none.

## Fix

The old numbers can't be found again, but a feed can tell where it stops knowing them: at a change of nothing in a block of the earlier rules. Its numbers leap there, to a range that follows from that block's height, and it refuses an `after` that it has not given.
So the back end gets 422 in place of a short list. Quay's state has one new row for this, with the height of its first block under rules 4.

A cursor that names its entry was the first idea. It would protect only back ends that were rewritten to send one.
The old test asked for equal numbers, which no feed can give, and put its transfer of nothing under today's rules.

## Cost

Such a back end must find its place again by an entry's `id`, even if the old database had not numbered that transfer. A feed's numbers can have gaps.
