# U25: Repeating the founding command begins a second chain

Component: founding and recovery
Status: fixed
Tests: `repeating_the_founding_command_makes_no_second_original`, `a_quorum_that_repeats_its_first_start_begins_no_second_chain`

## How it showed

The guide warned of it, and an independent test showed it. Every node stopped, and three sequencers of four lost their disks. They repeated `accept --first-start`, and were healthy on a new chain that lacked a payment of 5 coins.

## Cause

`accept` marked any empty folder as an original, and a quorum of originals needed nobody else for block 1.

## Fix

`accept` ignores the flag in a folder that already has this genesis, and once Keelchain shows a spent baton, or a founding over a day old. It still writes the configuration, so a script that provisions a node can be run again.
And block 1 [needs every sequencer, or an operator](../old-images.md). The first case passes.

Keelchain alone was the first idea, but a bridge that has only taken deposits has spent nothing that its deed names.

## Cost

A founder who accepts over a day late has no original, and may have to consent. If every sequencer loses its whole machine on the first day, before any withdrawal and with every other node down, the command still can't tell: see [N422](N422-images-of-disks-drop-blocks.md).
