# O3: Dust on an operator's address, and then a reorg or a restart, stops it for good

Component: sequencer and consensus
Status: fixed
Tests: `dust_and_a_reorg_stop_no_payout`, `an_answer_that_keeps_coming_is_waited_for`, `operators_whose_large_calls_go_unanswered_say_so_until_the_answers_come`

## How it showed

An independent review paid 200,000 dust outputs to an operator whose Keelchain node was 100 Mbit/s away. After the next reorg it paid nothing, and called itself healthy.

## Cause

The wallet is rebuilt by one scan, whose whole answer had 5 seconds to arrive.

## Fix

A scan is given up only when the node falls silent. That silence may last twice as long after each failure, while the node answers other calls, since a large scan is also slow to begin.
It runs in the background, so facts are still checked and the vetoer is still briefed. After 30 s the operator raises `wallet_behind`.

## Cost

Dust still makes each scan longer, and its answer is held in memory whole. The operator spends nothing meanwhile.

## Review

An independent review read the fix, and found no fault. Reasoned: a node whose scan keeps it from answering for its tip for 10 s counts as an [outage](H3-operator-away.md) of the operator, and a stranger can make scans long.
