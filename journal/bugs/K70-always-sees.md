# K70: Promise 5 lost the word "always"

Status: open
Tests: none yet

## How it shows

Nodes keep a finished crossing for two hours, where they once kept it for two days.

## Cause

See K20.

## What to try

Restore it with that fix.
