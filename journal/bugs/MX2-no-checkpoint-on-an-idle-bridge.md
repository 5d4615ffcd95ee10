# MX2: Sequencers that lose their disks in turn on an idle bridge keep no attested checkpoint, so a light operator may never be repaid

Component: rules
Status: fixed
Tests: `a_block_that_reports_a_restart_is_the_target_though_quay_is_idle`

## How it showed

An independent test read the code, and then ran it on real processes, with 4 sequencers and 4 operators. It stays within the first trust row.

1. Let Quay make over 512 blocks, so that an empty disk takes a snapshot. Send nothing more.
2. Start each sequencer in turn on an empty disk, as a move to new machines would. Wait until each is healthy.
3. Kill the three full operators, and withdraw.

The [light operator](../light-operators.md) had never stopped. It paid, and then logged "no attested checkpoint has come" and raised `quay_untrusted`. After 43 blocks it had claimed nothing, and only its owner's consent could have ended that.
In a run in which one sequencer had replayed every block, it was repaid after 14.

## Cause

A sequencer saves a checkpoint only once a block at or above it is attested. A new disk's first state is above the last attested block, and an idle Quay asks for no attestation. So no sequencer had a checkpoint to offer, and nothing said so.

## Fix

A block in which a sequencer reports a restart is the next target. The full operators attest to it, so the sequencer saves its checkpoint within a few blocks. If they don't, the light ones step in, from the other sequencers' checkpoints.

The checkpoints can still all be lost if every sequencer loses its disk during the 6 Keelchain blocks for which light operators wait, and no operator attests in that time. That is [U35](U35-nobody-to-vouch.md).
