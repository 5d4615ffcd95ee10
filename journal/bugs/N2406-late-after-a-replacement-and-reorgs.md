# N2406: On a bridge with one or two lanes, repeated reorgs can make a withdrawal late

Component: Operator
Status: open
Tests: `seed_1009070_and_by_operators_that_are_short_of_coins` (expected to fail); the control is `control_seeds_1008941_and_1009398_pass_with_a_lane_for_each_unburied_batch`

Three of 1,200 new seeds of `--replacing` failed so: 1008941, 1009070 and 1009398. The last drew unsealed Takes, and has passed since [that setting was deleted](../one-kind-of-take.md).
The first has passed, under 16 runs of luck, since [lists replaced suspensions](../signer-availability.md). We did not trace why.

We read only the ends of two traces. Both have reorgs of 4 or 5 blocks, after which the undone batches are paid one a block, oldest first. That is what happens when they share a lane.
So we guess that few lanes could be used while the others left the earlier seal. It was not confirmed, and no fix was tried.

A second reading of the same seeds found no cause either. It first blamed the rule in `move_batons` that voids a late batch under an earlier seal, but that waits 12 blocks, and the withdrawal of 1008941 was 9 old.
1009398 has four deep reorgs within 11 blocks, and may be [K17](K17-no-block-survives.md). 1009070 looks like [N878](N878-late-batches-take-the-coins.md): it fails with no reorg or replacement, and passes with the veto off or twice the wallet.
Its trace bears that out. The one honest operator holds 2.08 coins, of which 0.4 are the fee reserve that it keeps with the veto on, and the withdrawal is of 1.9.

## Cause

The first two seeds draw bridges with 3 and 2 lanes, the escape lane included, to which none is ever added. With 32 lanes and nothing else changed, both passed under 16 runs of luck each.
A lane takes a new batch once its last is mined, so a reorg can leave it with several, and version 3 allows it one unmined Payout. In 1009398 four batches were paid again in four blocks, one after another.

A founded bridge adds lanes up to 191, and gives each batch the emptiest. It has few only if it is founded so, until it has grown.

## What was weighed

Giving a lane no batch until its last is buried would end such queues. But one lane would then pay a batch in six blocks, and make withdrawals late with no reorg (reasoned). No fix was tried.
