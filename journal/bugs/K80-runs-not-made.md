# K80: Not every scenario has been run on the final commit, nor a founded bridge at production's timeouts through power loss

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
[The last runs](../runs/scenarios-2027-01.md) say which scenarios were left out, and name three failures that were not traced. [Two planted bugs](../runs/planted-bugs-2027-01.md) are no longer caught, and 18 were not planted.

## Cause

They take hours.

## What to try

Run them, and `scripts/plant-bugs`.
