# K59: If every sequencer loses its disk, Quay halts for good though operators hold its blocks

Status: open
Tests: none yet

## How it shows

Reasoned. This is outside the first trust row.

## Cause

No command rebuilds a sequencer from another role's copy.

## What to try

Restore from a certified snapshot.
