# N540: If every lane holds a batch of which no honest operator can afford any part, a cheat's offers for them keep the queue waiting

Component: operator
Status: open
Tests: `unsent_offers_in_every_lane_dont_hold_up_a_small_withdrawal_in_the_queue` (expected to fail)

## How it shows

[K8](K8-an-offer-that-is-never-sent.md) reasoned it, and the test shows it. Honest operators hold 20 coins each, every lane has a withdrawal of 130, and a cheat offers for them all.
A withdrawal of 0.6 coin is still queued after 12 blocks. It can be reclaimed after 18.

## Cause

A partial Payout pays only from its own batch, and only a batch with no offer can be split to make way for the queue.

## What it takes

190 withdrawals that are each larger than any honest operator can front. It took 31 before there were spare lanes.

## What failed

These were argued through, and not built.

- **Add the queue's small withdrawals to an offered batch**, so that its old offers become partial ones. A cheat fills each batch to the limit of coins or bytes.
- **Keep a lane for splits.** A cheat splits a large withdrawal into it, and offers for that.
- **Void a late batch when the queue waits.** Only one whose own 2 hours are nearly over can be voided without harm, and a cheat queues another large withdrawal to take the freed lane.

## What to try

Keep one lane for each operator's own splits, and let a split name an offered batch if it takes only from the queue. A cheat can then block only its own lane, and whatever is in an honest operator's is affordable.
That takes 40 of the 190 lanes from admission's count, which the audit's books mirror. It was not built.

## Where it stands

No fix has been tried: those above were only argued through.
