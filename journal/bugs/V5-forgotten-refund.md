# V5: With production's settings Quay forgets a deposit before its Refund is buried

Component: rules
Status: fixed
Tests: `with_the_defaults_it_ends_as_refunded`, `so_does_one_that_is_refunded_in_the_last_block_of_the_two_days_after_its_timeout`, `even_the_shortest_history_waits_for_a_mined_refund_to_be_buried`

## How it showed

An independent review refunded an unswept deposit in the first block that allowed it. The deposit never became `refunded`, and got no leaf in the archive.

## Cause

Quay forgot it one block after its timeout, even with the Refund mined. The tests' timeout of 48 blocks, with a history of 288, hid that.

## Fix

A deposit whose spend is mined is looked at again later, not forgotten. The default history is twice the timeout, so the owner has two days to send the Refund. One sent later still returns the coins, but Quay has no row to end.
The memory of a burst's need for stake outputs shared that setting, and stays at two days.

The names and values of the other constants that count blocks were read through for a like clash with production's timeouts, and none was seen. That is not a test.

## Cost

An abandoned deposit stays in the state for 576 blocks, not 289.

## Review

An independent review read the fix, with a reorg that takes the Refund away, and found no row that is kept for good or dropped under a mined Refund.
A Refund that is sent after Quay has forgotten the deposit leaves it `forgotten` in an indexer's history. The guide for integrators now says so. The tests' helper gained a delay, which is 0 for the older tests, so they are as strict as before.
