# K33: Burying a huge withheld Sweep can make one Quay block take 10 seconds

Status: open
Tests: none yet

## How it shows

Derived from 1 second for 50,000 coins.

## Cause

All of its graphs are verified in that block.

## What to try

Verify them as a task across blocks.
