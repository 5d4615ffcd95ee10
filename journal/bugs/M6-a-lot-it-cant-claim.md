# M6: With the veto on, a lot that a leaver signed but can't claim holds its bond for good

Status: open
Tests: `m6_nor_does_it_with_the_veto_on`, `m6_a_lot_that_it_cant_claim_does_not_hold_its_bond_for_good`

It is fixed with the veto off, which is the default. The first test shows what remains, and is expected to fail.

## How it showed

In an independent review, a leaver still waited after three weeks for a least lot in which it had no stake output, and which cheats would neither claim nor migrate.

## Cause

A lot ties every operator that signed it, but only one with a stake output could spend it.

## Fix

It has no change of its own: the test has passed since the Redeem of [H1](H1-left-out-of-lots.md), by which the leaver can spend such a lot.
Letting the leaver go after a week instead could leave the lot with no honest operator at all.

## Cost

The bond still waits for the withdrawals that pay for the lot. With the veto on there is no Redeem.

## Review

An independent review played the same steps with the veto on at 2. After three weeks the leaver still waited for a lot of 0.001 coin, while one that had a stake output in it was gone.
A cure for what remains of [H1](H1-left-out-of-lots.md) would cure this too.
