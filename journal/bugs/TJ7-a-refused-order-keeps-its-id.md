# TJ7: A refused order keeps its id

Status: fixed
Tests: `two_copies_that_cross_call_no_paid_id_closed_and_no_open_one_cancelled`

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. In a restored wallet, one command with a wrong amount made the right one fail for good.

## Cause

The file tied an id to its order before any ledger was asked.

## Fix

An id is tied only once something is signed or printed for it. The test was written with the fix. The case that first showed it passes.
