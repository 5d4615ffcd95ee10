# K27: A poor operator keeps 7 coins from withdrawals, and one cheat can make it skip the oldest batch

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

It keeps coins for stake outputs, and orders batches by what others seem to be paying.

## What to try

Put a batch in its last blocks first.
