# N221: `ferry wallet balance` misses change that is mined while it reads

Status: fixed
Tests: `a_balance_has_its_change_once_whenever_a_block_comes`

## How it showed

An independent review suspected it. With a block between two of its calls, a wallet that held a coin was shown none.

## Cause

It read the confirmed coins and then the mempool, so an output that was mined between them was in neither.

## Fix

It reads the mempool first, and counts an output that shows in both once.

## Cost

None. A payment that another program sends during the read can still hide its change, until the next read.

## Review

An independent tester read the fix and found no fault. It did not run this case.
