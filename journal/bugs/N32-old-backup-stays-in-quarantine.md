# N32: An operator that is restored from an old backup stays in quarantine if the others have lost their disks since

Component: operator
Status: fixed
Tests: `an_attestation_ends_a_quarantine_and_the_operator_asks_for_one`, `an_empty_disks_quarantine_outlasts_a_restart_and_ends_with_an_attestation`

## How it showed

In seed 103 of [the check of the promises](../runs/promise-check-2027-01.md), on three of five operators, with the veto off. Each came back from a backup after the sequencers had dropped the blocks since.
The other operators were healthy, but had all started from empty disks after that backup was made. It raised `quay_untrusted` for up to seven minutes, through restarts, and stopped only when a later fault emptied its own disk.

So an old `data_dir` is worse than none, though [the guide](../../docs/operating/deploying.md#backups) says that it does no harm. The operator is not repaid until its owner consents. No coin was lost.

## Cause

It is a cost of [H10](H10-restart-launders.md)'s fix. An operator asks for a vouch from its last landmark, and `Vouching::vouch` answers only if it has that landmark itself.
An empty disk or an owner's consent drops an operator's landmarks, and each is dropped after four weeks. So a backup of that age should do the same with no other fault, which was not run.

## Fix

It needs a snapshot, and sequencers now keep 16 GiB of old blocks ([H3](H3-operator-away.md)). So it is left for a backup that is older than those, or than the sequencers' own disks. For that case:

At first there was none. Taking a vouch from an operator that lacks the landmark would let captors spread a forged state through one that has just started: see [K45](K45-empty-disk-trusts.md).

Since [N68](N68-outage-vetoes-honest-claims.md)'s fix, one sequencer that still has the blocks is enough. Asking the operators for them wouldn't help here: one that has started afresh lacks the blocks as well as the landmark.

## Review

An independent review, which ran nothing, agreed that a bare vouch from an operator that lacks the landmark is unsafe, but found two fixes that don't need one.
An operator that starts afresh could first get a vouch from one in good standing, and inherit that one's landmarks with it. It could then vouch from them as soundly as their source. This is medium, and goes with [K45](K45-empty-disk-trusts.md)'s fix.
The limit of four weeks is only `LANDMARKS_MAX`. Keeping every landmark costs about 2 MB a year (derived), though the standing is now written whole at each change.
The argument stands only when the blocks are gone and no operator's landmarks reach back to the backup, even by inheritance.

## What was built

Both of the review's fixes. Every landmark is kept, a row each, in a second table of the standing, so the record that is written whole stays as small as it was.
An operator in good standing asks the others, one at a time, for landmarks below its oldest (`process/inheritance.rs`). A page of 256 comes with an ordinary vouch: that a head which both hold, with a true root, follows from all of them.
That trusts nobody new, since one operator's vouch is enough already. No more are taken than Keelchain has blocks. An owner's consent drops them all, and they are inherited again.

A restored operator still needs its owner if every other lost its disk before anyone had inherited from it, or if a cheat gave false landmarks to all that inherited. Either costs only that delay.

## Since

[Attestations on Quay](../trust-in-quay.md) have replaced vouching and landmarks. An attestation names no earlier block, so it serves a backup of any age.
