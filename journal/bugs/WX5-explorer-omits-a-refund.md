# WX5: The explorer showed neither the amount nor the fee of a refund

Component: web app
Status: fixed
Tests: `the explorer shows what a refund gave back, and its fee`

## How it showed

An independent test of the web pages refunded a deposit and searched for it.

## Cause

Quay, and so the history, records only a Refund's id.

## Fix

The page reads that transaction from Keelchain. Storing the amount in the index would have left out every earlier refund.

## Cost

Nothing is shown while Keelchain doesn't answer, or for a Refund that spends other coins too.

## What was run

The browser test was seen to fail without the fix, and follows the first case's steps.
