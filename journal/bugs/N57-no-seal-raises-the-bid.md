# N57: Blocks in which no seal was to be had drive an operator's bid to its ceiling

Component: operator
Status: fixed
Tests: `withheld_seals_raise_no_bid_above_what_the_market_asks`, `nor_does_a_halt_between_an_approval_and_its_seal`

The fix of H6 caused this.

## How it showed

An independent review withheld seals for 10 blocks, at normal fees and with no bribe. The Payout of 5 coins then paid 0.48 coin to the miner.
It needed no cheat: a halt of Quay between an offer's approval and its seal cost as much.

## Cause

A block counted as missed once an offer was approved, though without the seal no miner had seen the Payout.

## Fix

It counts only if the operator holds that Payout's seal, or saw a good enough spend in the mempool. `Observation::sealed` tells it.

## Cost

An operator that can't reach the sealers doesn't outbid a bribe that keeps the sequencers' copy of its Payout out of the mempool.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.

A second review read the simulation's fee check. A block in which nobody sent a spend of the baton doesn't count as missed there. One in which anybody sent any spend does, which is looser than this fix (see H6).
