# K13: Past its capacity, Quay accepts withdrawals that are then late, and leaves requests unanswered for over 30 seconds

Status: open
Tests: none yet

## How it shows

`scenarios/overload/crashes-and-cheats.toml --load 3 --users-first` broke promise 3 on each of three seeds, on 12 cores of a busy machine.

## Cause

Quay goes on admitting while it is behind Keelchain.

## What to try

Refuse at once what can't be honoured while behind.
