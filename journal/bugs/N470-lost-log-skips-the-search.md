# N470: An operator that loses its block log before its first checkpoint doesn't ask the others for the blocks

Component: operator
Status: fixed
Tests: `and_those_of_a_log_that_it_lost_before_its_first_checkpoint`

## How it showed

In seed 1204 of [the check of the promises](../runs/promise-check-2027-01-f.md), with the veto at 2. Every sequencer had lost its disk in turn, and then an operator's `blocks.v2.redb` was damaged.
It took a snapshot 40 ms after it started, raised `quay_untrusted`, and stopped until its owner's consent, as in [N68](N68-outage-vetoes-honest-claims.md). Yet two other operators held every block from 1. A second operator went the same way two minutes later.

## Cause

Damage empties the log, and the replica goes on from its checkpoint. Until 32 MiB of blocks have passed, that can be the genesis. `holders::fetch` took any replica at the genesis for an empty disk, which has checked nothing and
takes a snapshot on trust, so it asked nobody. But this operator's standing was whole, and it took the snapshot for skipped blocks.

The first guess was [N270](N270-damaged-log-distrusts-quay.md)'s remainder, since the disks had under 1 GiB free. That can't explain why it never fetched a block.

## Fix

The search is skipped only if the node also needs no blocks, by the height that its standing gave the replica. An empty disk still takes a snapshot at once.
The test failed with that alarm before the fix.
