# O8: One sequencer sends a rotated key's lot to the retired wallet

Component: signing
Status: fixed
Tests: `it_needs_nine_sequencers_and_the_operator_that_it_pays`

## How it showed

An independent review asked the signers for the early Take of a key that had rotated. They signed it, and it paid the old wallet.

## Cause

Only the coordinator's list of due Takes left such a key out.

## Fix

Each signer refused it too. Early Takes have since gone, and [a prompt Take](../prompt-takes.md) needs the claimant's own key.

## Cost

None. A session that was opened before the rotation may still finish, as an honest coordinator's would.

## Review

An independent review read the fix, and found no fault. The rotation is read from Quay's rows, so a captured Quay can hide it, which pays only the seat's old wallet.
