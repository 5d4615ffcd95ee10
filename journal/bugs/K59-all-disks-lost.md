# K59: If every sequencer loses its disk, Quay halts for good though operators hold its blocks

Status: open
Tests: `with_every_disk_lost_copies_of_a_replica_bring_the_chain_back`

## How it shows

In the test, four simulated sequencers start with empty engines beside replicas that hold the confirmed blocks, as an operator's does. They don't go on in a minute.
This is outside the first trust row.

## Cause

No command rebuilds a sequencer from another role's copy.

## What to try

Restore from a certified snapshot.
