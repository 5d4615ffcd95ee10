# N813: `--abandon` also agrees to leave the whole vault behind

Component: founding and recovery
Status: fixed
Tests: the three of `recovery::refounding::`

## How it shows

An independent review found it. One cheat makes everyone give `--abandon`, by withholding a Refund or its signatures. With it, `move` closed the books with all 41 coins unmoved and every balance wiped out, under the fingerprint that members had agreed. `accept --abandon` checked nothing.

## Cause

One switch stood for a small risk that a cheat can force, and for any loss at all.

## Fix

It takes the most units that may stay in the old vault.
