# TH1: `verify` says nothing of payees and fees that a statement leaves out

Component: wallet service
Status: fixed
Tests: `verify_counts_the_entries_whose_details_a_statement_leaves_out`

## How it showed

An independent test marked a statement's entries unproven, and erased their addresses, memos and fees. `verify` printed just what it did for the true one.

## Cause

An honest feed holds such entries when it found no proof, so they must pass. But `verify` counted the unproven ones in its own list, and not in the statement.

## Fix

It counts the entries that it can prove and that the statement gives bare, in its text and as `entries_without_details`. Refusing them would fail honest statements. The test is the first case, and was seen to fail.
