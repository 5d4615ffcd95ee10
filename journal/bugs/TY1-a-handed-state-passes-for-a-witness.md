# TY1: An operator that was handed the final state passes for one that was following

Component: operating and upgrading
Status: fixed
Tests: `an_operator_that_was_handed_the_final_state_is_no_witness_that_nothing_followed`

An independent test of [TW4](TW4-an-empty-disk-during-the-halt.md)'s fix imaged the sequencers during an upgrade's halt, let Quay confirm a transfer, and put the images back. The operator that held the block was down. Another ran `upgrade --from`, on an empty disk or a stale folder.
Quay resumed in 5 s, with no alarm and without the transfer. Each way showed 2 times of 2, and the control held back.

## Cause

Sequencers take an operator for a witness if its newest header is level with theirs. `--from` gave it that header, which may come from the very images in doubt. TW4's fix opened the way for an empty disk, and so undid [TD3](TD3-empty-operators-pass-for-witnesses.md) at a halt. The stale folder's way is older.

## Fix

A converted replica whose log lacks the final block answers that it has had no block. It still counts among the members that have answered.

We first meant to undo TW4's fix for operators, which would have left the stale folder. We also thought of showing the newest block that the log does hold, but that takes a search of the log for every caller.

The test was seen to fail, on the empty disk.

## Cost

If every operator that answers had missed the last block, if only by a second, and any member is absent, the upgrade waits for [consent](TD1-operators-stopped-first.md).

Both of the first cases pass on 459a22a6.
