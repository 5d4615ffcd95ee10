# MY1: The coins of a mined partial Payout count as unspent until its operator reports again

Component: rules
Status: open
Tests: `the_coins_of_a_mined_payout_that_its_batch_has_outgrown_are_promised_to_nobody` (expected to fail)

## How it shows

The simulation found it in seed 7101445 of `--hard-times --reporting`. An outgrown Payout was mined, and in the same block Quay confirmed a deadline for 245 coins, which no wallet then had. It was late.

## Cause

`count_wallets` takes a batch off its payer's float once the batch's last Payout is mined. `count_owed` stops counting a part as soon as that part is. So until the operator's next report, about a round trip after the block, the part's coins are neither owed nor spent.

It needs every operator to be short of coins. The 2 hours don't apply then, and the withdrawal can be reclaimed.

## What to try

[A patch](MY1-count-mined-parts.patch) takes mined parts off too, and that seed passes with it. It changes Quay's rules, and has had no other run.
