# N61: Deposits that are opened one by one raise the stake target by one each

Component: operator
Status: fixed
Tests: `deposits_that_are_opened_one_by_one_ask_for_no_more`

## How it showed

In a review of the fix of [V2](V2-migration-fees.md), a stranger opened 2,000 addresses of 0.001 coin, one in each of Quay's blocks, while small lots waited for stake outputs.
The target rose from 97 to 2,097, and the honest operator bought 4 coins' worth that no lot would use.

## Cause

Each deposit was a pool of its own until Keelchain's next block, and each pool that waits asks for its lots. The limit on small pools counts only those that get a plan.

## Fix

A pool that still has room asks only while that block's target is at most twice the reserve. Full pools and migrations ask as before.

## Cost

Such a pool may ask a block later, when it has merged with the others.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.
