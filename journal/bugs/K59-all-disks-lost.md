# K59: If every sequencer loses its disk, Quay halts for good though operators hold its blocks

Component: sequencer and consensus
Status: fixed
Tests: `with_every_disk_lost_copies_of_a_replica_bring_the_chain_back`, `sequencers_that_have_all_lost_their_disks_go_on_from_the_operators_copies`

## How it showed

The first reviews reasoned it from the code. In the first test, four simulated sequencers started with empty engines beside replicas that held the confirmed blocks, and didn't go on.

## Cause

The engine knew only its own files. It looked for its view in its log of votes, and asked its peers for the replica's newest block, which no engine had.

## Fix

The engine starts from the replica's newest certificate, and is handed that block. Peers that are further behind copy the state, as after any long absence.
So two files of an operator or a relay rebuild a sequencer, with no command: [the runbook](../../docs/operating/runbook.md#history_lost) has the steps.

## Cost

None in a running network.

## What is left

The copy must hold its newest block, which one that has just taken a snapshot and nothing since doesn't. A block that no surviving node holds is lost, and if the nodes that hold one don't answer, [the limits on lost disks](../../docs/operating/sequencer.md#lost-disks) apply.

## Review

An independent tester followed the runbook on real processes, after emptying every sequencer's disk and after restoring old backups, and Quay went on both times. Three more such runs under payments, after one or two handovers, lost none, and needed no rebuilding. If the other sequencers' votes are ahead of every operator's copy, the runbook's steps don't end the halt.

## Since

A rebuilt folder is a copy, so [its owner must consent](../original-folders.md) before Quay goes on from it.
