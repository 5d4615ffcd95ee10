# N881: In one simulated history, a lot ends with no Escape left

Status: open
Tests: none; seed 3009485 of `--production` shows it in 30 s

## How it shows

Three operators of four and one sequencer cheat. All three Escapes of one lot are begun and vetoed, in blocks 154 to 221. When the run ends, at about block 290, the lot has not migrated, so the books say that it has no Escape.

## Cause

Not traced. The run waits for a migration only if an honest operator has a path to the lot, so this lot may have had none (by reading). Only an operator's Claim or a migration could then spend it.

## What to try

Find the lot's status and roster at the end, and why no migration took it after its first Veto.
