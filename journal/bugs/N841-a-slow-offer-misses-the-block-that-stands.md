# N841: A short batch misses its first block, which may be the only one that reorgs leave standing

Component: operator
Status: open
Tests: `and_on_a_busy_bridge` (expected to fail), `a_short_batch_is_paid_in_time_though_only_its_first_block_stands`

## How it shows

[The tenth check of the promises](../runs/promise-check-2027-01-j.md) met it once, in seed 1602.
Keelchain had 2-second blocks, and the machine was busy. Four withdrawals were confirmed at block 190, just as the leader was killed. Quay lost 0.2 s, but it accepted their operator's offer only after 1.5 s, which was 0.2 s after block 191.
They were mined in 192, 196 and 200, and reorgs of 3, 3 and 5 took each of those. Block 203 paid them, one block late. Unlike in [K17](K17-no-block-survives.md), one block stood.

## Cause

We blamed the dead leader. But the offer came 0.2 s after a block, which is how long an offer takes once a block has cut its batch. Quay cuts a batch between blocks only if it has a sixth of a usual block's withdrawals, and every unmined batch has an offer.
[The rest wait](../next-block.md), so that their fees pay for their Payout. The test shows the same lateness with no fault but the reorgs, and an operator that answers at once.

That run was not traced, so this is inferred from its times. By reading, a request that a dead leader held goes to every sequencer again within 0.75 s.

## What to try

Cutting every batch at once would cost each withdrawal up to a whole Payout's overhead. Nor would it end this, since one that is confirmed an instant before a block misses it anyway.
So this is [K17](K17-no-block-survives.md) from the second block on: the 2 hours need a block that stands after the first.

## What was tried

A Keelchain block that found nobody queued gave its short batch to the first withdrawals that came. The test then passed, but failed again when its four came as two pairs.
The rule also cut a batch between blocks whose 4,289 units of fees didn't pay for its Payout, which `at_any_load_most_withdrawals_are_batched_before_the_block_and_those_batches_pay_their_way` forbids. It was undone.

Cutting any batch whose fees do pay would also pass the test. But that is a withdrawal or two of usual size, so busy blocks would use all 95 spare lanes in place of about 6 (reasoned).

## What is left

With up to 96 withdrawals a block, [the first is now batched at once and the batch grows](../growing-batches.md), so the gap is one round trip, and the first test passes.
It remains on a busier bridge, for a withdrawal whose fee doesn't cover a replacement, and for those that follow a batch that is full or closed.
