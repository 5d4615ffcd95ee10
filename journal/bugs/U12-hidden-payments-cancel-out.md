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
A count of changes in Quay's state would cure it, for one more row written by every transfer. That was not tried. Counting only free requests would be cheap, and would not do: a liar can list a hidden debit as a fee, which has no proof.
