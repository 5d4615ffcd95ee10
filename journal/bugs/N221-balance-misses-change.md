# N221: `ferry wallet balance` misses change that is mined while it reads

Component: wallet
Status: fixed
Tests: `a_balance_has_its_change_once_whenever_a_block_comes`, `a_balance_has_its_change_whenever_another_program_pays`

## How it showed

An independent review suspected it. With a block between two of its calls, a wallet that held a coin was shown none.

## Cause

It read the confirmed coins and then the mempool, so an output that was mined between them was in neither.

## Fix

It reads the mempool first, and counts an output that shows in both once. A payment that another program sends between the two calls still hid its change, so it reads until two totals agree.

## Cost

A second scan.

## Review

An independent tester read the fix and found no fault. It did not run this case.
