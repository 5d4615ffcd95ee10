# K20: A list of a user's finished crossings can lack some without saying so

Status: open
Tests: none yet

## How it shows

Reasoned. Two hours after a crossing ends only indexers have it, and both clients take the first indexer's list.

## Cause

Nothing proves that a list is whole.

## What to try

Count crossings in each account's row, and prefer a whole answer.
