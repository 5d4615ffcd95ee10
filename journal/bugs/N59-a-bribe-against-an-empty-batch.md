# N59: Small bribes against the Payouts of empty batches keep every lane closed

Component: operator
Status: fixed
Tests: `nor_do_bribes_against_the_payouts_of_empty_batches`

## How it showed

After a sequencer's replacement every lane holds an empty batch that moves its baton. An independent review of H6 sent none of their Voids, and paid the miner 40 times the going rate against each Payout.
A withdrawal was still in the queue after 24 blocks. Refills, which have no Void, can be held in the same way (reasoned).

## Cause

H6's ladder left out empty batches, on the ground that nobody waits for them. The queue does.

## Fix

Their missed blocks count while a withdrawal has found no free lane for a block.

## Cost

An empty batch can then cost its operator up to its ceiling, and earns no fee. A large bribe still makes the queue late (N56).

## Changed tests

The simulation let no empty batch cost over 0.1 coin. It now allows the rung for the blocks that were really missed, so that limit stands until the ninth.

## Review

An independent review read the change once, and found no fault in the fix. It ran nothing against it.
The changed check allows more than the fix needs: it lets an empty batch climb with its missed blocks even when no withdrawal waits.

A second review, by reading, agrees. At 776e2693 no empty batch could cost over 0.1 coin, and one that nobody waits behind still shouldn't (K77).
