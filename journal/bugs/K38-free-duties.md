# K38: Cheating members can fill Quay's blocks and pools with free requests

Status: open
Tests: `a_graph_for_a_lot_that_does_not_exist_gets_no_free_place_in_a_block`

## How it shows

The first reviews listed it, from the project's own documents and journal.
In the test, a sequencer's graph for a lot that doesn't exist gets into a block with no fee. By reasoning, they can keep each block busy for 100 ms and add 1.5 MiB to it, which also shortens the history that sequencers keep.

## Cause

Members' requests pay no fee, and old accounts keep their queues.

## What to try

Give a key that has gone no queue, and drop requests that would be refused.
