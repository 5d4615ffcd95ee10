# GB4: The service never shows a payment that is too small to sweep

Component: Wallet service
Status: fixed
Tests: `a_payment_too_small_to_sweep_is_listed_with_its_customer_and_its_refund_key`

## How it showed

In an independent test a customer paid 0.0005 coin to a shop's address. The service showed nothing, and `refund` with the hot key said that no deposit was due. This is the payee's side of W5.

## Cause

The service knew only of changes to the balance, and `refund` looked only at its own keys' addresses.

## Fix

The service searches Keelchain for its customers' unspent payments after each block, and `/v1/deposits` lists those that won't be minted. `refund` names the key of each such deposit of the account that it can't take back itself.
