# N65: A Keelchain payment is given up while a reorg can still mine it, and is then made twice

Component: operating and upgrading
Status: fixed
Tests: `profit_is_sent_anew_only_once_a_rival_spend_of_its_coins_is_buried`, `a_payment_is_given_up_only_once_a_rival_spend_of_its_coins_is_buried`

## How it showed

A review of [N21](N21-profit-twice.md)'s fix interrupted `ferryd operator send`, and had a block spend its coin otherwise, as the node does when fees rise. The next run signed a new payment from other coins.
A reorg of 2 blocks then mined the first, and the payee had both. `ferry wallet deposit` said "nothing was paid" in the same case, and paid again when it was next run. `pay` shares its code.

## Cause

Both took a rival spend in any block for final.

## Fix

Both keep their record, and fail with the rival's txid, until the rival is 6 deep.

## Cost

That payment waits about an hour, not one block. The same holds when an operator's own node wins the race for a coin that `send` has set aside. `--again`, or deleting the operator's note, pays at once at the payer's own risk.

## Review

An independent review read the fix, and found no fault. A rival that the node can't find counts as unburied, and a failed call keeps the record.
