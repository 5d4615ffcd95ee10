# K69: The promise against nine sequencers with no operator was weakened

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
They can have an operator front a false mint, and deceive one with an empty disk.

## Cause

See H10 and K50.

## What to try

Restore it as those are fixed.
