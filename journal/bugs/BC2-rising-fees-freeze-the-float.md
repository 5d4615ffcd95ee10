# BC2: Rising fees freeze an operator's coins in a payment to itself

Component: operator
Status: fixed
Tests: `rising_fees_hold_no_coins_in_a_split_while_a_withdrawal_needs_them`

## How it showed

An independent test found it. Fees rose 5% a block from 30 times normal. Two operators held 2,009 coins each, and a withdrawal of 50 timed out.

## Cause

The split of a top-up bid the lowest rate of the last 6 blocks, which is always too little while fees rise. Its coins were kept from Payouts meanwhile.

## Fix

While a batch lacks coins, such a payment believes the going rate as far as that batch's Payout would. So does the replacement of one from before a restart. It may thus pay a spike, up to the same 0.5 coin. See [the design](../coins-for-a-deadline.md).

The test was seen to fail first. On real processes the first case is paid in 3 blocks.
