# MY1: The coins of a mined partial Payout count as unspent until its operator reports again

Component: rules
Status: fixed
Tests: `the_coins_of_a_mined_payout_that_its_batch_has_outgrown_are_promised_to_nobody`

## How it shows

The simulation found it in seed 7101445 of `--hard-times --reporting`. An outgrown Payout was mined, and in the same block Quay confirmed a deadline for 245 coins, which no wallet then had. It was late.

## Cause

`count_wallets` took a batch off its payer's float once the batch's last Payout was mined. `count_owed` stopped counting a part as soon as that part was. So until the operator's next report, about a round trip after the block, the part's coins were neither owed nor spent.

It needs every operator to be short of coins. The 2 hours don't apply then, and the withdrawal can be reclaimed.

## Fix

Each mined Payout takes what it pays off its own payer. The test failed before, and it and the seed now pass. [The design](../promised-coins.md) has the rest of this kind.
