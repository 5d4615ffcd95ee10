# N118: `reclaim --fee-rate` paid for no other lot once the first that it chose had been vetoed or had paid someone else

Component: wallet
Status: fixed
Tests: `a_lot_that_no_longer_escapes_gives_way_to_another`

## How it showed

An independent tester suspected it, by reading the fix of [K12](K12-escape-needs-a-bump.md). It was not shown on real processes.

## Cause

The wallet pays for just enough lots to cover its withdrawals, and counted a chosen lot for as long as the command ran.

## Fix

Each round reads the chosen lots again, and counts only those that are still escaping.

## Cost

A user may pay for the Escapes of lots that go to users ahead of it, within [the limit](N114-padded-witness-burns-coins.md).

## Review

An independent tester ran two users' Escapes from two lots on real processes, with Keelchain reached through a relay, and both users were paid. No chosen lot was vetoed or lost to another user in that run, so the fix itself was only read. Nothing was found.
