# O8: One sequencer sends a rotated key's lot to the retired wallet

Component: signing
Status: fixed
Tests: `no_signer_gives_a_cheating_sequencer_the_early_take_of_a_rotated_key`

## How it showed

An independent review asked the signers for the early Take of a key that had rotated. They signed it, and it paid the old wallet.

## Cause

Only the coordinator's list of due Takes left such a key out.

## Fix

Each signer refuses it too, in `EarlyTake::new`.

## Cost

None. A session that was opened before the rotation may still finish, as an honest coordinator's would.

## Review

An independent review read the fix, and found no fault. The rotation is read from Quay's rows, so a captured Quay can hide it, which pays only the seat's old wallet.
