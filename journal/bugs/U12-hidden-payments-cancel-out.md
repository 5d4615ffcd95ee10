# U12: An indexer can hide two payments that cancel out

Status: open
Tests: `a_gap_stops_the_feed_only_if_it_hides_something`, `the_only_indexer_cannot_hide_two_payments_that_cancel_out`

## How it showed

The reference admitted it, and that a payment can be passed off as an adjustment.

## Cause

Quay proves a balance, and not how many changes led to it.

## Fix

A hidden debit has spent a nonce, so the feed counts those. A list that leaves one unexplained loses to an honest indexer's, and `verify` reports it.

It is open where every indexer lies, and the second test is expected to fail. Refusing such a list was dropped, because free requests spend nonces too, and are in no list.

## What was tried

We built that refusal, and it stopped the test's liar. A second liar listed an adjustment of 100 units and a fee of 100 in place of the two payments. Its list explained the nonce, and was taken, so the refusal was undone.

That list also has the right number of changes, so a count in Quay's state would be no cure either, as we had thought. It takes a running hash of each account's changes, which every transfer would write for both sides and every indexer would have to match. That was not tried.
