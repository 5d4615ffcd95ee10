# N413: The TypeScript client takes a payment as made once another program has spent its coin

Component: TypeScript client
Status: fixed
Tests: `a payment whose coin another program spends is dropped, unless that pays its payee`

## How it showed

An independent review paid a shop from the client, had a reorg drop the payment, and then paid someone else with `ferry wallet` and the same words, as the guide has a holder do.
The shop got nothing. `wallet.dropped()` stayed empty, so the web wallet had nothing to show either.

## Cause

Any spend that the client had not signed was taken for the same payment at a higher fee. And a payment was forgotten once a rival was buried, whether or not its payer knew.

## Fix

The client reads the rival, as the command line does, and counts it only if it pays the same payee. A displaced payment stays in `dropped()` until it is given up.
