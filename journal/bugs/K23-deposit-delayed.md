# K23: A deposit can be delayed, or left to its Refund, by sharing a Sweep with a cheat's or by signers that are silent in turn

Component: operator
Status: fixed
Tests: `nor_a_small_one_of_its_own_roster`, `a_deposit_that_cheats_can_spend_holds_up_no_other_of_its_own_roster`, `a_pool_of_least_deposits_that_keeps_failing_splits_off_one_pool_a_block`, `thirty_nine_signers_that_are_silent_in_turn_cost_a_deposit_no_block`

## How it showed

In the first reviews, cheats that hold every key of an old roster parked a spend of their own deposit. An honest deposit of 2 coins to that roster shared its pool, and was unminted 24 blocks later. With nothing parked it was minted.

## Cause

A Sweep stands or falls as a whole, and a failed pool was split only by roster.

## Fix

A pool of one old roster whose Sweep fails at twice the going rate is halved, as long as it is worth 0.25 coin. Nine halvings isolate a deposit in a full Sweep, which with the pauses between plans takes about 120 blocks (derived).

## Cost

Each half is a plan and a lot of its own, so its deposits share fees less and tie up more stake outputs. The floor keeps an attacker from turning a Sweep of least deposits into 500 plans.

## What was tried

Halving a pool whatever it is worth. The small deposit was then minted, and the other tests of pools passed. It was undone for what Cost says: nothing then keeps cheats from making 500 plans,
each with its stake outputs, out of half a coin (reasoned). Splitting off only a pool's largest deposit would pass the test too, but the cheats choose their deposits' values.

## The second fix

Every failed pool of one old roster is now halved, whatever it is worth. The floor is replaced by a pace: a failing roster splits off one poor pool a block, which is fewer
lots than anyone can make with new deposits. [Failing rosters](../failing-rosters.md) has the options.

Signers that are silent in turn needed no change. Each is given up on after a second, so with 10-minute blocks all 39 are out before the next block, which the last test shows.
They can delay deposits only where [a block is about as short as that second](../benching.md#what-is-still-open).
