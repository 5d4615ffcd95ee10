# K77: Some tests were loosened and never restored

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
[Changed tests](../changed-tests.md) lists them.

The simulation's fee check is also looser than its fixes need: it takes any posted spend of a baton for a missed block, even a cheap one or while the operator was down ([H6](H6-a-bribe-against-a-payout.md)),
and it lets an empty batch climb though no withdrawal waits ([N59](N59-a-bribe-against-an-empty-batch.md)).
Two more came with later fixes. `in_any_order_the_books_balance_and_every_crossing_ends_once` checks no amounts for an overdue Sweep, and both checkers allow "no room" as soon as Quay is two blocks behind,
where the rule also asks for 4 seconds of that. Neither the audit nor the simulation's books know an [Unsweep](../unsweep.md).

Independent testers found these looser too. Both checkers allow a Sweep any output that holds nothing, and don't check [its commitment](N122-unsweep-of-a-vanished-deposit.md). The second checker passes a lender that overpays its fees ([V7](V7-junk-advances.md)).
The tests' [steady syncs](N170-one-disk-for-every-node.md) are faster at the median than a disk that builds also use, and PostgreSQL's get no delay.

## Cause

Each followed a failure.

## What to try

Make each strict again, and fix what then fails.
