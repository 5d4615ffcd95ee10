# N604: Nine sequencers could have an honest leaver move lots whose Vetoes nobody could use

Component: operator
Status: fixed
Tests: `a_leaver_that_signed_the_lots_over_signs_for_no_fee_in_a_snapshot`, `nor_does_a_snapshot_move_rescued_lots_on_by_their_key_path`

## How it shows

An independent review found it. An honest operator leaves, and rescues lots on a plan that it has checked. Quay then gives it a snapshot in which the same Sweep's fee is its to sign, and the lots another's.
It signs that too, which the test shows, and the Sweep is complete. The new lots' one signer was never shown their graphs, and the leaver, which has them, is not in their Veto's leaf.
So an Escape would pass every running operator.

A lot's only signer would also migrate it by the key path on a snapshot, to a roster from which Quay had ejected the rest.

## Cause

An operator asked for a checked plan only where the plan named it as the lots' rescuer. A txid doesn't fix its inputs' paths.

## Fix

It also asks for one where it is not among the new lots' signers, or where the old lots go by a key path that has substitutes. A checked plan gives the fee to a signer of the new lots, which saves their graphs first.
