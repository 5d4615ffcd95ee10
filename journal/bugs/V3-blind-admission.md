# V3: Free offers hide Payouts from Quay, which then confirms any number of withdrawals

Component: rules
Status: fixed
Tests: `offers_that_are_never_sent_dont_turn_admission_off`, `offers_that_are_never_sent_dont_make_quotes_say_that_nobody_pays`, `one_operator_pays_a_full_queue_in_time_behind_five_rounds_that_a_reorg_undid`

## How it showed

In an independent review's test, cheats piled offers on batches that were about to be buried. Quay concluded that nobody was paying and
confirmed 90,000 withdrawals, of which the last waited 15 blocks.

## Cause

The offers made each Keelchain block's facts too dear for one Quay block. Quay measured the lanes on the first part, which lacks the newest spends.

The measure had a second blind spot, found by reading. A lane counted only if it had nothing unmined, so lanes that were redoing five
batches after a reorg counted for nothing, though each was paid in every block.

## Fix

All that Quay does once for each Keelchain block now waits for the facts that complete it: the pace, the delays in quotes, the backlog,
batches, Voids and plans. A lane also counts if the block holds one of its Payouts.

## Cost

When facts come in parts, that work starts with the last part and not the first. Quay's agenda has one more kind of task.

## Review

An independent review read the fix and found no way to make Quay measure on partial facts, or never finish them. Bribes against every lane for 6 blocks still make Quay conclude that nobody pays (N56, with a test).
