# M7: A leaver is gone while a stake of its own is still locked

Component: operator
Status: fixed
Tests: `m7_a_leaver_is_not_gone_while_its_stake_waits_in_a_take_connector`

## How it showed

In an independent review a withheld migration beat a leaver's claim. The key was gone at once, so its owner would stop the node that takes the stake back.

## Cause

A stranded claim was no exit blocker, and Quay had stopped watching its Take connector.

## Fix

Quay goes on watching it, and forgets the row of `stakes` when its spend is buried. Until then the row is an exit blocker.

## Cost

Such a leaver's bond waits for the stake. If the Claim was never mined, it waits until the row expires, 576 blocks later.

## Review

An independent review read the new watch against reorgs, and against spends that are buried in the same block as the lot's, and found no fault.
A stranded Claim that was never mined could still cost its stake ([N63](N63-stranded-claim-mined-late.md)).
