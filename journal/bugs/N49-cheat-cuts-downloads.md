# N49: A sequencer that cheats can keep any node from finishing a snapshot

Component: storage and syncing
Status: fixed
Tests: `sequencers_that_cheat_cut_no_download_short_and_hold_one_state_each`

## How it showed

[Q5's fix](Q5-snapshots-cut-short.md) left this. An independent review asked a replica for states as sequencers do, and an honest download was cut short.

## Cause

A sequencer needs a recent state, so its question took the place of one of the four that all downloads share.

## Fix

Each seat has a place of its own, which only its next question takes.

## Cost

A node may hold one more past state for each sequencer that has asked in the last 1,024 blocks, or goes on reading. Each shares its rows with the head until they change. The memory wasn't measured.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.
