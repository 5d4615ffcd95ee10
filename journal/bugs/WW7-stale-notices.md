# WW7: The web wallet kept notices that were no longer true

Component: web app
Status: fixed
Tests: `a timeline follows its crossing through a fee bump and a reorg`, `a payment that ends while its user is on another page is reported when they return`

## How it showed

An independent test of the web pages saw "A reorg undid its block" beside a deposit that had arrived, and "First read and dismiss" after the dismissal. A deposit that was given up left no record.

## Cause

Neither notice had a condition that ended it.

## Fix

The first goes when its crossing has finished, and the second with the notice that it points at. The record is [WW4](WW4-a-dropped-payment-shows-as-sent.md)'s list of Keelchain payments.

## What was run

Both browser tests were seen to fail without the fix, and follow the first case's steps.
