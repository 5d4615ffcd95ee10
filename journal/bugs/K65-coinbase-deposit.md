# K65: On real Bitcoin, a coinbase paid to a deposit address would hold up its pool for 100 blocks

Status: open
Tests: none yet

## How it shows

Reasoned. Keelchain's miner can't do this.

## Cause

Planning doesn't know that an output is a coinbase.

## What to try

Plan one only when it is mature.
