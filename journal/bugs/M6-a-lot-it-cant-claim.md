# M6: With the veto on, a lot that a leaver signed but can't claim held its bond for good

Component: operator
Status: fixed
Tests: `m6_nor_does_it_with_the_veto_on`, `m6_a_lot_that_it_cant_claim_does_not_hold_its_bond_for_good`

## How it showed

In an independent review, a leaver still waited after three weeks for a least lot in which it had no stake output, and which cheats would neither claim nor migrate.

## Cause

A lot ties every operator that signed it, but only one with a stake output could spend it.

## Fix

With the veto off, the leaver can spend such a lot by the Redeem of [H1](H1-left-out-of-lots.md). The bond still waits for the withdrawals that pay for the lot.

With it on there is no Redeem, and all that the leaver can do for the lot is to sign its migration. It is now let go after a week, if as many sitting operators still have Claims on the lot as a veto takes.
We had feared leaving the lot with no honest claimant. That now takes k cheats, who could veto the leaver's own claims too. The first test was seen to fail without this, in memory.

## Cost

Once the leaver is gone that lot can't migrate, and must be claimed. It also has one operator fewer to veto for it, unless the leaver's owner keeps the node running. The trust table already counts only seated operators.

## Review

An independent review played the same steps with the veto on at 2. After three weeks the leaver still waited for a lot of 0.001 coin, while one that had a stake output in it was gone.
That is the case which the week now ends.
