# S11: The CSV lets formulas through in memos, and leaves out Quay's fee for a withdrawal

Component: indexer and webhooks
Status: fixed
Tests: `an_export_adds_up_to_the_balance_and_no_piece_of_a_memo_is_a_formula`

## How it showed

An independent review split an export at semicolons, as many spreadsheets do, and got the cell `=1+1` from a memo. An account's rows also added up to more than its balance.

## Cause

Only a memo's first character was looked at. The history didn't record what a withdrawal's request paid.

## Fix

Each piece of a memo after a semicolon, tab or line break is escaped as its start is. A withdrawal has a `request_fee`, which its row's `fee` includes. A reclaimed one's `fee` is only that.

## Cost

To get a memo back from the CSV, drop a leading `'` from each such piece. A withdrawal's entry has a new field, so an index of an earlier build must be rebuilt.

## Review

The first review's experiment then reported wrong memos, because it dropped a `'` only at a memo's start. An independent review had it drop one from each piece, as the API says,
and ran it again: 800 memos came back exactly, no cell was a formula, and the rows added up to the balance. It also made `request_fee` required in the schema, and wrote the API's examples afresh.
