# K68: The 2 hours were made to depend on block space and a fee ceiling, and replaced sequencers count as cheats

Status: open
Tests: none yet

## How it shows

The README gained these conditions after failing runs and reviews.

## Cause

See H6 and K62.

## What to try

Remove each condition, or show that no bridge could do without it.
