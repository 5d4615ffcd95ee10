# WW2: A restored wallet cant bump

Component: wallet
Status: fixed
Tests: `a restored wallet speeds up a payment that waits`, `a_payment_that_another_copy_has_lowered_is_made`

A restored wallet can't speed up a stuck deposit.

An independent test of the web pages saw it in a browser.

## Cause

Both wallets replaced only the payments in their own records.

## Fix

They read a payment that spends only the wallet's coins from the mempool. Both tests were seen to fail without the fix. It was not repeated in a browser.

The copy that sent it takes a replacement with a lower amount for a rival, as it does any other program's, unless the payment has an `--id`.
