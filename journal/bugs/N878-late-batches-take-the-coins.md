# N878: When every operator is short of coins, small withdrawals that one of them could afford miss their 2 hours

Status: open
Tests: `and_one_that_leaves_too_little_for_a_full_batchs_fee`, `and_one_that_needs_its_last_coin_for_fees` (expected to fail), `an_operator_that_is_down_to_its_last_coin_pays_a_withdrawal_of_less`, `late_batches_leave_a_poor_operator_the_coins_for_one_that_is_in_time`, `a_poor_operator_splits_a_batch_with_a_coin_that_has_just_lost_a_race`, `poor_operators_each_pay_a_split_of_their_own_and_race_for_none`

## How it shows

`check/thin-operators` fails. At d5af2fae, 392 of 867 withdrawals were late or reclaimed though some operator always held more than each. In the latest run 45 were, each of under a coin. No coin was lost.

## Cause

[The larger causes are cured](../poor-operators.md). Two are left.

- **The fee reserve.** An operator keeps 0.4 coin for fees, which the audit counts as coins that it has. It fronts them for a late batch, or for its smallest withdrawal that is in time.
  It still keeps 0.05 for a Release, as the expected failure shows, and the Payout's highest bid. That was always 0.04, and now goes by how many withdrawals there are, from under 0.01: the first test failed before that. With the veto on or Takes unsealed it keeps both reserves whole, since a lot may hang on a bump.
- **Coins stand idle after a reorg.** Three blocks in eight stand in this scenario, and an operator that holds 10 or 30 coins may pay next to nothing in the first one or two.
  One coin redid the Payouts that a reorg undid at one a block, and never caught up. It is now cut evenly once two batches have waited for it: `one_coin_pays_a_small_withdrawal_in_each_block_through_repeated_reorgs` was seen to fail first.

## What to try

Fronting the last coin for fees would leave an operator unable to claim, and so to pay anyone again.
Keep a poor wallet in several pieces, so that a small Payout ties up a small one.
