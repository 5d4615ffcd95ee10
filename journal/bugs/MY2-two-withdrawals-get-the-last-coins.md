# MY2: A batch with no deadline can take coins that Quay has just promised to a withdrawal with one

Component: rules
Status: open
Tests: `a_batch_with_no_deadline_and_a_later_withdrawal_do_not_both_get_the_last_coins` (expected to fail)

## How it shows

[The design](../quotes.md#a-deadline-only-where-the-coins-are) foresaw it, and the simulation met it in seeds 7100002, 7100207 and 7100957 of `--hard-times --reporting`.

## Cause

A batch with no deadline counts against a wallet only once that wallet's operator has offered for it. A withdrawal that is confirmed while the offer is on its way counts on the same coins. The gap is a round trip for each operator that the batch is passed to.

It needs every operator to be short of coins. The 2 hours don't apply then, and the withdrawal can be reclaimed.

## What to try

Counting such batches as owed would let withdrawals with no deadline take everyone's room, which they must not. Instead, Quay could refuse an offer for one that leaves no wallet able to afford the largest withdrawal that is owed. The two requests are then ordered, and the later one gives way.
That changes Quay's rules, and operators must take the refusal without retrying. It was not built.
