# N620: A vouch for a second snapshot ends quarantine while the checked state is a forged first one

Component: operator
Status: fixed
Tests: `an_attestation_of_a_second_snapshot_doesnt_cover_a_forged_first_one`

## How it showed

An independent review found it by reading. Nine sequencers send a forged snapshot, and then a block that buries a true spend too early, which is no breach and stays in doubt.
They then send a snapshot of the true chain, and an honest operator vouches for that. The operator leaves quarantine, and would sign any number of Redeems that only the forged state approves (reasoned: the test stops at the fact checker).

## Cause

The checked state moves on only when no fact is in doubt, but a vouch, which is for the newest state, ended quarantine at once. Redeems, Unsweeps and rescues of lots all go by the checked state.

## Fix

A vouch takes effect when the checked state has caught up. Another snapshot meanwhile voids it.

## Cost

If the fact in doubt never settles, the operator stays in quarantine until a restart.

## Since

[Attestations on Quay](../trust-in-quay.md) have replaced vouching. An operator that takes one forgets every state that it had checked.
