# K36: Hundreds of addresses, or several sequencers, can slow a node or grow it past 256 MiB

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

No room is kept for known peers, and the console has a limiter of its own.

## What to try

Reserve room, and use one limiter. A filled link needs a proxy.
