# R1: A second database still pays a key twice

Component: wallet service
Status: fixed
Tests: `each_key_is_paid_once_or_never_and_every_final_answer_is_true`

## How it showed

A review found it by reading, and an independent test showed it as [EX13](EX13-two-databases-share-nonces.md).

## Cause

Pending payouts left a database ahead of Quay, which hid another's payments.

## Fix

That file has the fix and its checks.
