# HW1: A lying indexer shifts the feed's numbers

Component: Wallet service
Status: fixed
Tests: `a_number_stands_for_the_same_payments_whatever_an_indexer_says`, `a_change_of_nothing_under_rules_5_moves_no_number`, `a_feed_that_a_release_numbered_under_rules_5_goes_on_as_a_new_one_would`

## How it showed

A review saw that an indexer could list an adjustment of nothing, at which one copy's numbers leapt. The first test confirmed that, and showed that a fee split in two moved every later number by one. A back end that failed over would have skipped a credit.

## Cause

Entries that rest on an indexer's word were counted like proven ones.

## Fix

Only payments begin a range of numbers, and each number has a checksum of the payments before it. See [The feed's numbers](../feed-numbers.md), which also says what a liar can still do.
