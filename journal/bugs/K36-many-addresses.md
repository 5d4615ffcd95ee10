# K36: Hundreds of addresses, or several sequencers, can slow a node or grow it past 256 MiB

Status: open
Tests: `an_operator_gets_room_for_a_block_however_many_addresses_share_the_budget`

## How it shows

The first reviews listed it, from the project's own documents and journal.
In the test, 512 addresses hold 256 KiB each, and an operator that has proved itself gets no room for 1 MiB. The growth is reasoned.

## Cause

No room is kept for known peers, and the console has a limiter of its own.

## What to try

Reserve room, and use one limiter. A filled link needs a proxy.
