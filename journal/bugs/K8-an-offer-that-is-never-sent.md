# K8: While no honest operator can afford a whole batch, a cheat's unsent offer makes its small withdrawals late

Component: operator
Status: fixed
Tests: `nor_from_being_paid_in_time`, `nor_do_a_cheats_own_withdrawals_in_the_batch`, `the_small_ones_are_paid_in_time_through_a_reorg_and_the_large_one_is_reclaimed`

## How it showed

In an independent review's test, 0.6 coin shared a batch with 240, and honest operators had 200 each. A cheat offered to pay with a coin that didn't exist.
The small withdrawal was never paid.

## Cause

A batch with an approved offer can't be split, since the cheat may hold a sealed Payout of it. Only a spend of the baton ends that risk.

## The first fix

In part. Once all of a batch's users are past their 2 hours, an operator that can afford some of them has it voided. When the Void is buried, Quay puts them into
batches by size, so no cheat chooses the parts. The small withdrawal is now paid after 20 blocks, with nothing asked of its user. **That is still late**, and
`nor_from_being_paid_in_time` shows it. Cheats that fill every lane with such batches can also keep a small withdrawal in the queue, where it can be reclaimed (reasoned).

## What that cost

A cheat can have a batch voided that is already late, which delays it by 6 blocks more unless an operator outbids the Void. The baton pays for the Void.

## What failed

These were argued through, and not built.

- **The same Void after 4 blocks.** The small withdrawal would be paid in block 11. But Quay can't tell an honest offer from an unsent one, so a cheat could void
  any batch that a reorg or a bribe had delayed. Its users would lose 6 blocks, and be late however rich the honest operator was.
- **The parts next in the lane, behind the Void.** Nobody waits for a burial. But if the operator chooses the parts, a cheat chooses first and offers again.
  If Quay chooses, there are up to 11, and a cheat could make a rich operator pay them one a block.

What should work is a Payout that pays only some of its batch, as a rival of those that pay all, with the rest payable from its baton. It gives cheats nothing that a
bribe doesn't. But a batch would no longer be paid as a whole, which Quay's burials, the API, the indexer and all three wallets assume.

## What was tried

The Void after 4 blocks was then built. The small withdrawal no longer waited 20 blocks. But with a rich honest operator and one reorg of 4, a cheat had the batch voided and the Void mined.
Its users waited 13 blocks, where they wait 6 today. That makes users late who are in time now, so it was undone.

## Review

An independent review kept the small withdrawal unpaid by having the cheat reclaim one of its own (N58, fixed). It also read the split that runs while a block's facts are applied: spends that are yet to be applied can only
make a lane look busy, or do what a reorg could, and a batch still leaves its lane only by a buried spend.

## Fix

[Partial Payouts](../partial-payouts.md) replace the Void and the split by size. The small withdrawal is paid within its 2 hours. The case of a small one that is still in the queue is [N540](N540-offers-in-every-lane.md).
