# K72: One overload run reported promises 1, 4 and 5 broken, and its record was lost

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
Three repeats showed only promise 3. A fault of the audit, since mended, would explain it.

## Cause

Unknown.

## What to try

Repeat `scenarios/overload/crashes-and-cheats.toml` at load 3, and keep every record.
