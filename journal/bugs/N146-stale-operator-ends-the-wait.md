# N146: Sequencers that are all restored can drop confirmed blocks, if a stale operator answers before one that has moved

Status: open
Tests: none yet

## How it shows

A developer found it by reading, while fixing [N104](N104-operators-that-moved.md). It has not been run. Every sequencer starts from an old disk, and the only operator that they can still reach is as old.
Its answer ends their wait, before an operator that has moved, and holds newer blocks, has called them.

## Cause

A sequencer waits only for the operators whose addresses it knows.

## What to try

Wait out the whole 5 seconds unless every operator of the roster has answered.
