# K23: A deposit can be delayed, or left to its Refund, by sharing a Sweep with a cheat's or by signers that are silent in turn

Status: open
Tests: `nor_a_small_one_of_its_own_roster`, `a_deposit_that_cheats_can_spend_holds_up_no_other_of_its_own_roster`

Sharing a Sweep is fixed for deposits of 0.25 coin or more. The first test shows what remains, and is expected to fail.

## How it showed

In the first reviews, cheats that hold every key of an old roster parked a spend of their own deposit. An honest deposit of 2 coins to that roster shared its pool, and was unminted 24 blocks later. With nothing parked it was minted.

## Cause

A Sweep stands or falls as a whole, and a failed pool was split only by roster.

## Fix

A pool of one old roster whose Sweep fails at twice the going rate is halved, as long as it is worth 0.25 coin. Nine halvings isolate a deposit in a full Sweep, which with the pauses between plans takes about 120 blocks (derived).

## Cost

Each half is a plan and a lot of its own, so its deposits share fees less and tie up more stake outputs. The floor keeps an attacker from turning a Sweep of least deposits into 500 plans.

## What remains

A smaller deposit can stay pooled with the cheats' until its Refund, which always works. Any pool of old addresses that has failed can wait behind others ([N60](N60-old-address-waits-behind-bait.md)).
Nothing was tried against signers that are silent in turn, which is reasoned.

## What was tried

Halving a pool whatever it is worth. The small deposit was then minted, and the other tests of pools passed. It was undone for what Cost says: nothing then keeps cheats from making 500 plans,
each with its stake outputs, out of half a coin (reasoned). Splitting off only a pool's largest deposit would pass the test too, but the cheats choose their deposits' values.

## What to try

Let the rest of a pool outbid a stuck Sweep with an operator's fee.
