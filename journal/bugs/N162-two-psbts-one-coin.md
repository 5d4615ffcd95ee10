# N162: Of two PSBTs that are exported before either is sent, both are reported as sent, and one payment is made

Component: wallet
Status: fixed
Tests: `of_two_psbts_that_spend_one_coin_only_the_first_is_reported_as_sent`, `of two PSBTs that spend one coin, only the first is reported as sent`

## How it showed

An independent tester found it, on real processes, with no fault. If fees had risen between the exports, the second replaced the first by RBF. If the payments were equal, one txid was "sent" twice.

## Cause

Both exports take the largest coin, and `broadcast` didn't look at what spends it.

## Fix

In both wallets, `broadcast` fails if one of the wallet's own coins in the PSBT is already being spent, and says whether by that very transaction. A Refund may still replace another.
What it sends is [kept until it is buried](N148-two-commands-one-txid.md). An export reserves no coins, since nothing says when one has been abandoned.

## Cost

The second PSBT must be exported and signed again. A payment's fee can't be raised through `broadcast`: the outside wallet must send that itself.

## Review

An independent tester reran the first case, which passes. Raising a fee in the outside wallet, as the cost advises, showed [N199](N199-made-payment-called-lost.md).
