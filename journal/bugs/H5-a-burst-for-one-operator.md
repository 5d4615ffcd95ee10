# H5: Quay confirms a burst that one operator can't pay in time through a reorg

Component: operator
Status: fixed
Tests: `and_by_one_operator_if_the_others_stop_just_then`, `what_a_quiet_bridge_accepts_is_paid_in_time_through_a_reorg_of_one_block`, `and_through_one_of_five`, `one_operator_pays_a_full_queue_in_time_behind_five_rounds_that_a_reorg_undid`

Also reported as V6.

## How it showed

Two independent reviews filled the queue of a quiet bridge and left one rich operator to pay it. It needed all 12 blocks, so any reorg made withdrawals late.

## Cause

The limit was six batches a lane, which assumes that each lane is paid in every block. A lone operator gets a lane only every second block, since each batch starts as another's.

## Fix

The limit is never over three batches a lane. The limit by the lanes' pace is as it was, and applies when it is lower.

The other cure is to let anyone pay a batch at once while the queue is long. It refuses nothing more, but the worst wait is then exactly 12 blocks, with none to spare for a pin or a late offer.

## Cost

In memory, with 32 lanes and one operator paying:

| | before | after |
| --- | ---: | ---: |
| Withdrawals of 130 coins confirmed in one burst | 181 | 93 |
| The longest wait with no reorg, in blocks | 12 | 6 |
| Late after a reorg of 5 | 57 | 0 |

The queue holds 19,437 withdrawals or 23,250 coins, which is 19 blocks of the peak (derived). One request can be no larger. The lanes pay as many in a block as before,
but a flood fills the queue for half the price, and after an outage the door opens three blocks later.

    cargo nextest run --release --workspace --test lone_burst

## Changed tests

These named the old limit. Each now names the new one.

- `control_with_no_reorg_the_last_is_paid_in_the_twelfth_block` is now `..._sixth_block`, and expects 93 confirmed. It recorded the bug's own numbers.
- `a_burst_of_six_rounds_is_taken_...` is now `..._three_rounds_...`, and allows a wait of 4 blocks in place of 7.
- `under_thrice_what_the_lanes_carry_...` wants 12 rounds confirmed in place of 13, and allows a wait of 9 blocks in place of 12.
- `operators_that_return_bring_the_limit_back_...` has a smaller flood, to fit the smaller queue.
- Three rounds in place of six: `a_full_burst_behind_tiny_withdrawals_...`, `with_no_operator_a_full_backlog_...` and `the_room_that_an_early_batch_left_unused_...`.
- Smaller amounts, so as to fill the smaller queue in the same way: the audit's `room::crowded`, and the API's `a_full_backlog_shows_beforehand_...` and `a_queue_lengthens_the_expected_wait`.

The least limit is still a round and a half, so the audit's and the second checker's rules on refusals are unchanged.

## Review

An independent review made a full queue late only with bribes (N56). It checked each changed test.

- `operators_that_return_...` had been given three more blocks, and then passed even with the fresh record of pace removed. It has its old timing again, and fails with that removed.
- The floor of 12 rounds and the wait of 9 blocks are exactly what that test now gets. The queue holds three rounds fewer and the floor fell by one, so it asks more of the lanes than before.
- The others name the new limit and are as strict. The control in `lone_burst` still pins exact numbers.

A second review read `operators_that_return_...` against 776e2693, and found it as strict. Only the flood differs: 70 batches, which is 37 over the new limit, where 98 were 32 over the old. The room must return in the same four blocks.
