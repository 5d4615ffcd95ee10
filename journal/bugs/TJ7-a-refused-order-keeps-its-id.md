# TJ7: A refused order keeps its id

Component: wallet
Status: fixed
Tests: `an_id_that_quay_has_rejected_is_free_for_another_order`

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. In a restored wallet, one command with a wrong amount made the right one fail for good.

## Cause

The file tied an id to its order before any ledger was asked.

## Fix

An id is tied only once something is signed or printed for it. The test was written with the fix. The case that first showed it passes.
