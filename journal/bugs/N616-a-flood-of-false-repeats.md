# N616: A flood of one kind could shut out the repeats of every other

Component: sequencer and consensus
Status: fixed
Tests: `a_repeat_has_its_own_kinds_room_once_the_repeats_is_full`

## How it showed

An independent review filled the repeats' share. The next repeat was shed, though its own kind had room. Its sender would have had no verdict until it expired.

## Cause

Callers say what is a repeat, so free openings can fill that share, and a repeat had no other.

## Fix

A repeat that finds no room there takes its own kind's.
