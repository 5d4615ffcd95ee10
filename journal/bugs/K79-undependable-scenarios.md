# K79: Some scenarios fail now and then, and `five-times-peak` fails every time

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
`advance-reorgs` depends on the machine's speed, and three others have passed with no block to spare.

## Cause

Not all are known.

## What to try

Find each cause.
