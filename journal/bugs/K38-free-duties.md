# K38: Cheating members can fill Quay's blocks and pools with free requests

Status: open
Tests: none yet

## How it shows

Reasoned. They can keep each block busy for 100 ms and add 1.5 MiB to it, which also shortens the history that sequencers keep.

## Cause

Members' requests pay no fee, and old accounts keep their queues.

## What to try

Give a key that has gone no queue, and drop requests that would be refused.
