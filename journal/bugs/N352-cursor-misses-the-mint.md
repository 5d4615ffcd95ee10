# N352: Polling by cursor, or by CSV, never shows a deposit's mint

Component: API and Rust client
Status: fixed
Tests: `polls_between_a_crossings_steps_add_up_to_the_balance_at_each`, `every_accounts_changes_add_up_to_its_balance`, `what_a_lender_returns_at_the_mint_has_a_row_of_its_own`

## How it showed

An independent tester polled an account as the API's description said. The deposit came once, with no amount.

## Cause

A list had each thing once, at the place where it began.

## Fix

[One row for each change of a balance](../balance-changes.md).
