# WX2: Cashed credit has no entry in the books

Component: operator
Status: fixed
Tests: `cashed_credit_is_a_dated_repayment`

## How it showed

An independent review of the console had an operator cash 10 coins of credit. No entry showed it, so fronted less repaid was 10 coins away from what was owed.

## Cause

A Cash doesn't state its credit, and Quay kept no record of it.

## Fix

Quay dates it, and the books have a line for it. Payouts and Takes also post what they do to the credit. The test was seen to fail without the fix. It was not rerun in a browser. [Exact books](../exact-books.md) has the options and the cost.
