# MY2: A batch with no deadline can take coins that Quay has just promised to a withdrawal with one

Component: rules
Status: fixed
Tests: `a_batch_with_no_deadline_and_a_later_withdrawal_do_not_both_get_the_last_coins`, `nor_do_they_if_the_offer_comes_first_in_the_same_block`, `nor_do_a_late_batch_and_a_later_withdrawal`, `a_split_gives_promised_coins_to_no_withdrawal_without_a_deadline`

## How it shows

[The design](../quotes.md#a-deadline-only-where-the-coins-are) foresaw it, and the simulation met it in seeds 7100002, 7100207 and 7100957 of `--hard-times --reporting`.

## Cause

A batch with no deadline counts against a wallet only once that wallet's operator has offered for it. A withdrawal that is confirmed while the offer is on its way counts on the same coins. The gap is a round trip for each operator that the batch is passed to.

It needs every operator to be short of coins. The 2 hours don't apply then, and the withdrawal can be reclaimed.

## Fix

Quay refuses an offer for such a batch that leaves no wallet able to afford the largest withdrawal that is owed, and operators make none. The first test failed before, and it and the three seeds now pass. See [the design](../promised-coins.md).
