# NP1: A quiet bridge makes a second Payout in a block for withdrawals with no deadline

Component: rules
Status: open
Tests: none

## How it shows

The changelog says that a quiet bridge makes about one Payout a block. In [a check of the promises](../runs/promise-check-2027-01-t.md), three runs of six made 1.6 to 1.8, and one of those had cores to spare. Their users made about four withdrawals a block, and 15% of those had no deadline.
Nothing is late or lost. It costs block space, and the operator a second Payout's fee.

## Cause

No Payout paid both kinds. In the run with cores to spare, 67 blocks before the first fault had 110 Payouts. Of those, 77 paid only withdrawals with a deadline, which is 1.15 a block, and 33 only those without.
[The last check](../runs/promise-check-2027-01-s.md) had the same traffic, and blamed its starved machine alone.

## What to try

Let a [growing batch](../growing-batches.md) take withdrawals with no deadline while coins are ample. That must not give them [coins that others were promised](../promised-coins.md). Or have the claim say that each kind gets a Payout. Neither was tried.
