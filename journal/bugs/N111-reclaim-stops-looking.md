# N111: `ferry wallet reclaim` misses a withdrawal behind 10,000 newer ones

Component: wallet
Status: fixed
Tests: `reclaim_finds_a_withdrawal_behind_ten_thousand_newer_ones`

## How it showed

An independent tester suspected it. The test shows it on real processes: the command said that no withdrawal had timed out.

## Cause

It searched the account's newest 10,000 rows, and every run searched the same ones.

## Fix

It searches all that are in the state. When a row leaves the state meanwhile, the search steps back by one row. It used to start again, which a long search might have done for ever.

## Cost

The command takes a few reads for each of the account's rows, however many there are.

## Review

An independent tester only read the change, and found nothing wrong.
