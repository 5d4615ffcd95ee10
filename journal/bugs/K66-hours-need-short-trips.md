# K66: The 2 hours were made to depend on short round trips and on a block that isn't reorged

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
The README gained these conditions after two scenarios failed.

## Cause

See K17.

## What to try

Remove each condition, or show that no bridge could do without it.
