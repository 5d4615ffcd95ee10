# PC1: Quay confirms withdrawals while it can't follow Keelchain

Component: rules
Status: fixed
Tests: `a_quay_that_gets_no_facts_confirms_no_deadline_until_it_has_nearly_caught_up`, `a_sequencer_that_sees_again_takes_its_report_back_with_no_new_block`, `neither_a_cheats_report_nor_ordinary_lag_turns_a_withdrawal_away`, `there_is_no_room_for_withdrawals_while_too_few_sequencers_follow_keelchain`, `a_stall_excuses_no_room_only_if_more_sequencers_report_it_than_can_cheat`

## How it showed

In an independent check of the promises, the Keelchain nodes of two sequencers of four lost their peer. Quay, 35 blocks behind, confirmed 100 withdrawals, and most were still unpaid 14 blocks after the last.

## Cause

Quay learnt that it was behind only from facts, and facts need a quorum of sound nodes. With none, it never counted as behind.

## Fix

A sequencer sends `ReportStall` once its view has been over two blocks ahead of Quay for 4 s, or its node has been of no use for 30 s, which [is now 3](P75-withdrawals-taken-without-keelchain.md) for a silent node. There is no room while more reports have stood for 4 s than cheats could make.
A report names a height, and lapses as Quay nears it. A plain flag would have kept withdrawals out for a moment after Quay had caught up.

The audit works out the same from the blocks' requests. The tests were written with the new request, so only the first case was seen to fail without it.

## Cost

A new request and a new table. While Keelchain itself is down for that long, withdrawals with a deadline are refused too, since no sequencer can tell that from being cut off.

## What is left

If all but three sequencers' nodes are stuck and still answer, too few can tell. That, and what is confirmed before the reports count, are part of [K13](K13-overload.md).

## Weighed, and not built

Refusing whenever quotes say `following_keelchain: false` needs no request. But that takes eight usual gaps, which is 80 of the promise's 120 minutes, and one sound block in 3,000 is that slow.
A check at each sequencer's door misses the doors whose own nodes are stuck.

## The first case again

Without the fix, Quay confirmed all 100 withdrawals, and 85 were late. With it, Quay confirmed none.
