# TJ8: Through a lagging node, `bump` signs a buried payment again

Status: fixed
Tests: `a_payment_through_a_node_that_lacks_an_equal_buried_one_is_not_taken_for_that`

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. Two equal payments were raised to one rate, and the second counted as made.

## Cause

The fix for [TH8](TH8-an-earlier-payment-passes-for-a-new-one.md) kept only first versions from old txids.

## Fix

Replacements avoid them too. The test covers first versions alone. The case that first showed it passes.
