# N882: In one simulated history, operators pay for migrations without end

Status: open
Tests: none; seed 3009952 of `--production` shows it in some minutes

## How it shows

Two cheating operators leave, two others join, and a sequencer cheats. Long after the last fault a lot is still migrating, under the run's 853rd plan.
From block 512 to 558 operators paid up to four migration fees every 14 blocks, and most were swept as plain deposits. No user's coin was lost.

## Cause

Not traced. That scenario signs one plan at a time and sweeps one deposit with each.

## What to try

Follow the plans that name lot 1, and see whether their Sweeps are signed, sent or outbid. One cheat pins Sweeps.
