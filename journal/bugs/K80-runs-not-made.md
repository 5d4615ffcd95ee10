# K80: Not every scenario has been run on the final commit, nor a founded bridge at production's timeouts through power loss

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
Nothing is recorded in `journal/runs/` for these.

## Cause

They take hours.

## What to try

Run them, and `scripts/plant-bugs`.
