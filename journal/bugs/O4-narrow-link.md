# O4: A node that is 16 heavy blocks behind Keelchain on a narrow link never catches up

Component: sequencer and consensus
Status: fixed
Tests: `link_of_forty_megabits_is_enough_to_catch_up`, `watcher_reads_its_window_again_past_dust_on_a_cheats_stake_script`, `an_answer_that_keeps_coming_is_waited_for`, `a_follower_outwaits_a_node_that_is_slow_to_begin`, `operators_whose_large_calls_go_unanswered_say_so_until_the_answers_come`

## How it showed

In an independent review, an operator 40 Mbit/s from its node downloaded 498 MB without keeping a block. A cheat put a watcher in the same loop with dust and a rotation.

## Cause

A follower asked for 16 blocks side by side, each with 5 seconds for its whole answer. They failed together, and it asked for the same again.

## Fix

Calls for whole or crowded blocks time out on silence alone. If they still fail while the node answers small calls, the next reading takes half as many blocks and waits twice as long.
The first, hopeful reading of 128 filtered blocks keeps its deadline, which bounds its size. `keelchain_lost` also rises when a node's view stays short of the block that Quay has buried.

## Cost

After repeated failures a dead connection is noticed later. A start that takes over 30 s to read its blocks raises `keelchain_lost` until it has.

## Review

An independent review read the fix, and found no fault: each failure halves the reading down to one block, and the patience is bounded. It ran no new attack.
