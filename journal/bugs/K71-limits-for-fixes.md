# K71: Some failing cases went into the limits unfixed, while the first trust row says that all five promises hold

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
They are now among the known issues.

## Cause

See K10, K13 and K14.

## What to try

This ends when those do.
