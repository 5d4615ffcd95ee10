# TJ8: Through a lagging node, `bump` signs a buried payment again

Component: wallet
Status: fixed
Tests: `a_fee_that_is_raised_through_a_lagging_node_makes_no_earlier_payment_again`

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. Two equal payments were raised to one rate, and the second counted as made.

## Cause

The fix for [TH8](TH8-an-earlier-payment-passes-for-a-new-one.md) kept only first versions from old txids.

## Fix

Replacements avoid them too. The test was written later, and was not seen to fail. The case that first showed it passes.
