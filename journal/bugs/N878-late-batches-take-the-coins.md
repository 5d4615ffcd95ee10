# N878: When every operator is short of coins, small withdrawals that one of them could afford miss their 2 hours

Component: operator
Status: open
Tests: `and_one_that_needs_its_last_coin_for_fees` (expected to fail), `and_one_that_leaves_too_little_for_a_full_batchs_fee`, `an_operator_that_is_down_to_its_last_coin_pays_a_withdrawal_of_less`, `late_batches_leave_a_poor_operator_the_coins_for_one_that_is_in_time`, `a_poor_operator_splits_a_batch_with_a_coin_that_has_just_lost_a_race`, `poor_operators_each_pay_a_split_of_their_own_and_race_for_none`, `one_coin_pays_a_small_withdrawal_in_each_block_through_repeated_reorgs`, `a_swamped_operator_gives_its_coin_to_a_split_and_not_to_a_cut_or_a_small_batch`, `coins_that_come_back_to_a_drained_operator_go_to_users_before_its_fee_reserve`

## How it shows

`check/thin-operators` fails. At d5af2fae, 392 of 867 withdrawals were late or reclaimed though some operator always held more than each. In one run each on a crowded machine, 87 were at 71af2dfb, and 7 with the cures below. No coin was lost.

## What is cured

[The journal](../poor-operators.md) has the causes, and what each cure gained. The last three tests above were each seen to fail first.

## What is left

- **The fee reserve.** An operator fronts all but 0.05 coin for a Release, and the Payout's highest bid, from under 0.01. With the veto on or Takes unsealed it keeps both reserves whole, since a lot may hang on a bump.
  Keeping less only moves that line, and keeping nothing would leave it unable to claim, and so to pay anyone again.
  We tried keeping nothing. `and_one_that_needs_its_last_coin_for_fees` then passes. It was not kept: the Payout's change is then all that is left for a Release, and a bid that climbs can use that up (reasoned).
- **Lost races.** After a reorg, poor operators still offer for the same undone batch, and each loser's coin is idle for that block. Only three blocks in eight stand in this scenario.

The audit may also ask too much (reasoned). Coins that a block brings can't be spent before the next, and a reorg gives back what was spent. So an operator that pays out all it can may still hold more than a withdrawal at every block.
