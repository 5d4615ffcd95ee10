# N900: A node that waits to start answers "not found"

Component: operating and upgrading
Status: fixed
Tests: `an_indexer_starts_again_on_a_full_disk`

## How it showed

[An independent check](../runs/promise-check-2027-01-l.md) restarted an indexing relay on a full disk, on seed 2105. For 11 s it answered 404 about 7 open withdrawals and 6 requests, which broke P52 and P72.
Its `/health` was 503, but said `ready: true`. No data was lost.

## Cause

Until it could open its index, the relay served the routes of `/health` and `/metrics` alone, so every other path got the framework's 404. The existing test asked only for `/health`.
A sequencer and an operator that wait for a seat did the same.

## Fix

All three now serve `quay_api::waiting_router`, which answers any other path with 503, `behind` and the reasons. Room on the disk is a condition of the relay's readiness.
The whole API can't be served behind its readiness check instead, because it is built from the index or the seat that the node is waiting for.

The test covers the relay only. Its new assertions were not run on the old code: the check's record is the evidence of the failure.

Three of the check's runs were repeated on `b12db36d`. The one with full disks (seed 2205) and the upgrade (2208) held. The one with new members (2203) flagged P63 again, in 59 of 4,089 cases. The review had put that down to its driver, and we didn't trace it anew.
