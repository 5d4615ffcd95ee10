# K54: With sealed Takes off, bribed miners can steal lots, and small lots at a profit

Status: open
Tests: none yet

## How it shows

A bribe or a fee floor above the operators' bumps keeps Challenges out. For lots under about 10 coins it pays.

## Cause

Bumps are bounded, and a miner can always be offered more.

## What to try

For small lots, a least stake when Takes are unsealed. Above that, only the seal helps.
