# N41: On a busy Quay, a plain restart stops an honest operator until its owner consents

Component: operator
Status: fixed
Tests: `a_restart_is_no_breach_though_its_log_is_shorter_than_a_keelchain_block`

## How it showed

An independent review filled an operator's block log between two Keelchain blocks, and restarted it. Quay was honest and had every block. With the veto on it raised "skipped blocks" for good.
With the veto off the same path leads to quarantine, and operators that all restart can't vouch for each other.

## Cause

[H10](H10-restart-launders.md)'s fix looked for the last landmark in the operator's own log. Landmarks come with Keelchain blocks, which can be an hour apart, and a flood can turn the log over in minutes.

## Fix

It goes on from a *foothold*: the last landmark, or a later checked block that it notes each time the log has grown by a sixteenth of `history_bytes`. Vouching still goes by landmarks, which all operators share.

## Cost

One more write of the standing for each 16 MiB of blocks.

## Review

An independent review read the fix, and found no fault. A foothold is saved only once the earlier facts are borne out, none is noted during a breach, and a gap drops those that wait.
