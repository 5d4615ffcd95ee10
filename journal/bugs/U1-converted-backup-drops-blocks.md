# U1: Converting a backup made it pass for the original

Component: operating and upgrading
Status: fixed
Tests: `only_a_folder_that_is_converted_while_quay_cant_have_gone_on_passes_for_the_original`

## How it showed

The guide admitted it, and an independent test showed it. Two sequencers lost their disks after the upgrade, and converted their backups while a third was down. Quay dropped a confirmed payment.

## Cause

Release bb0feab3 marked no folder, so `ferryd upgrade` marked every one that it converted.

## Fix

Folders of b1c5baa3 have marks of their own, and get none. One of bb0feab3 is marked only while the command sees 4 of 12 sequencers still offering the old release's last state. Quay can't have gone on without them.
The cost is that a sequencer which misses the step of fetching needs peers with originals, or its owner's consent.

The report advised marking only a folder that holds the last block. No sequencer's would: bb0feab3 doesn't write its last blocks as it stops. Nor is it enough to refuse `--from`, since one latecomer on the old release still serves the state.

Its test was seen to fail without the fix, and the first case passes on real processes.
