# M6: A lot that a leaver signed but can't claim holds its bond for good

Status: fixed
Tests: `m6_a_lot_that_it_cant_claim_does_not_hold_its_bond_for_good`

## How it showed

In an independent review, a leaver still waited after three weeks for a least lot in which it had no stake output, and which cheats would neither claim nor migrate.

## Cause

A lot ties every operator that signed it, but only one with a stake output could spend it.

## Fix

It has no change of its own: the test has passed since the Redeem of [H1](H1-left-out-of-lots.md), by which the leaver can spend such a lot.
Letting the leaver go after a week instead could leave the lot with no honest operator at all.

## Cost

The bond still waits for the withdrawals that pay for the lot. With the veto on there is no Redeem, and that case was not tried.
