# N271: A clean stop throws away an operator's last blocks, so restored sequencers drop a confirmed payment

Component: operating and upgrading
Status: fixed
Tests: `a_node_that_is_killed_keeps_every_block_that_it_has_shown`, `a_node_that_is_told_to_stop_keeps_every_block_that_it_has_shown`, `sequencers_on_backups_drop_no_block_however_late_its_holder_comes`

## How it showed

An independent tester stopped a whole bridge with SIGTERM just after a payment, and brought every sequencer back from a backup, with the operators started first as the guide says.
An operator came back short of blocks in 6 of 6 runs. In 3 both did, so the sequencers raised no `history_lost`, and the payment was gone. That takes every sequencer's disk, as in [N146](N146-stale-operator-ends-the-wait.md).

## Cause

Operators, relays and lenders may flush only every 5 to 10 s. The last flush was left to the replica's `Drop`, which doesn't run: the process ends while its tasks still hold the replica.

## Fix

Each of the three roles flushes its replica as its `run` returns. A sequencer needn't, since its consensus engine has flushed each block.

## Cost

One write as a node stops. A disk that hangs holds the stop up by 20 s.

## What is left

SIGKILL or a power cut still costs those blocks, which is what `flush = "lazily"` means. It matters only if every sequencer's disk and every operator's power fail together. `every_block` closes that, and the sequencer's guide says so.

## Review

An independent tester reran the case once on real processes: both operators kept every block, and the restored sequencers held back. Operators, relays and a lender were also stopped under load three or four times, and each ended within a second. A disk that hangs was not tried.

## The second fix

What was left was the default, and a safe option is no fix. Operators, relays and lenders now [flush each block before they tell of it](../flush-every-block.md).
That left nothing for the flush at a stop to write, so it was deleted.
