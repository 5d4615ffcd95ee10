# K61: Cheats can halt Quay at an upgrade that three honest sequencers ignore, or use up its countdown after a halt

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

Their signals count towards the quorum, and the countdown goes by Keelchain's height alone.

## What to try

Time it by Quay's clock too. A larger quorum would let them block upgrades.
