# N602: With the veto off, a captured Quay could eject operators falsely, and their checks agreed

Component: operator
Status: fixed
Tests: `with_the_veto_off_too_nobody_is_ejected_for_a_claim_that_quay_approved`

## How it shows

An independent review found it. Quay names an honest operator's approved Claim as false. Keelchain does show that Claim, so every operator takes the new roster as checked.
One of them would then rescue the vault into lots on which the other 39 have neither a Veto nor a Redeem.

## Cause

Operators check only that the Claim was mined, and leave the rest to the block's execution. That checked it only with the veto on.

## Fix

Execution checks it always.
