# U13: A sequencer without its original raises no alarm until nearly a quorum answers

Component: sequencer and consensus
Status: fixed
Tests: `a_sequencer_without_its_original_says_so_though_no_peer_answers`

## How it showed

In [an independent check](../runs/promise-check-2027-01-g.md), eight sequencers on new disks raised no `history_lost` while the other four were down.

## Cause

What it lacked was reported only by the step that follows a quorum's answers.

## Fix

It is reported from the start, so the alarm comes after 10 s. The test was written after the fix, and the check's run was not repeated.
