# K39: Quay's state, and indexers' tables, grow for good

Status: open
Tests: `a_double_spent_deposit_leaves_no_rows_behind`

## How it shows

The first reviews listed it, from the project's own documents and journal.
Two weeks after a deposit with a signed Sweep was double-spent, Quay still keeps rows for it. That is the only growth that a test shows.
Accounts, rosters, stake trees and dust are never removed either. A GiB costs a leader about 2 coins (derived).

## Cause

State is priced and not capped.

## What to try

Cache only the rosters in use, and end orphaned plans. Accounts must keep their nonces.

## Review

An independent review, which ran nothing, refuted the claim that accounts must keep their nonces. That holds only while a request is valid for ever.
If requests expired at a height that their sender signs, which [K13](K13-overload.md) wants too, an empty account could be dropped once its last request had expired. That changes every client.
