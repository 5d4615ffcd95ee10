# TB5: A top-up in a withdrawal's block stops the feed for good

Component: wallet service
Status: fixed
Tests: `a_debit_follows_the_credit_in_its_block_only_if_it_needs_that`

## How it showed

An independent test topped up a low account in the block whose withdrawal spent that. Every list then gave "an impossible balance".

## Cause

Indexers list a block's changes by kind, and the feed wanted no balance below zero after any of them.

## Fix

In a block where that would happen, credits go first. Sorting every block would have renumbered existing feeds.

Its tests were not seen to fail for this cause. The case that first showed it passes.
