# K46: Nine sequencers and one operator can rob the vault, though the brief promises safety from one honest operator

Status: open
Tests: `quay_captured_with_one_operator_the_vault_is_robbed_past_all_the_honest_ones`

## How it shows

The trust tests show the robbery. With the veto on it fails, but one cheat can then freeze the vault.

## Cause

Keelchain takes the seal's word for who is owed.

## What to try

A proof system, in which a challenger learns a preimage only from a false proof, would cure it with Keelchain's scripts. That is months of work, and is not built.

## Review

An independent review read the changed test, and ran nothing. It is as strict as before: the thief must still have the lot, and Quay must still raise its alarm, or the test fails with another message.
The expected message is now the last assertion's alone. The earlier one was also that of the world's own check of solvency, so a failure in the setup could have passed for the robbery.
