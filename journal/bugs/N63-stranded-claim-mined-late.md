# N63: A Claim that lost its lot before it was mined can still be mined, and costs its stake

Component: operator
Status: fixed
Tests: `a_claim_that_a_migration_beat_cant_be_mined_later_to_burn_its_stake`

## How it showed

In a review of the fix of [M7](M7-gone-with-a-stake.md), a bribe kept an honest Claim out of blocks while a withheld migration of its lot was buried.
The operator merged its receipts, which ended the Release. The Claim was then mined alone, where anyone could challenge it.

## Cause

The signed Claim stayed valid. Its stake output never went back to stock either, so without the attack it lay idle until the operator left.

## Fix

The operator spends that stake output to its wallet, once the lot's spend is buried.

## Cost

One small fee. Whoever also bribes against that spend can still have the Claim mined: see [K21](K21-stake-lost-with-its-release.md).

## Review

An independent review read the change once, and found no fault. It ran nothing against it.
