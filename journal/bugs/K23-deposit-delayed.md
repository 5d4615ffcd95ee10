# K23: A deposit can be delayed, or left to its Refund, by sharing a Sweep with a cheat's or by signers that are silent in turn

Status: open
Tests: `a_deposit_that_cheats_can_spend_holds_up_no_other_of_its_own_roster`

## How it shows

Cheats that hold every key of an old roster park a spend of their own deposit. An honest deposit to that roster shares its pool, and is unminted 24 blocks later. With nothing parked it is minted.
The silent signers are reasoned. A deposit to an old address whose first plan fails can also wait behind other such deposits (see [M1](M1-old-addresses-hold-the-window.md)). The Refund always works.

## Cause

A Sweep stands or falls as a whole.

## What to try

Let the rest of a pool outbid a stuck Sweep with an operator's fee.
