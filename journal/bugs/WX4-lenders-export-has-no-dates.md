# WX4: A lender's export has no dates

Component: lender
Status: fixed
Tests: `its_export_dates_every_change`

## How it showed

An independent review exported a lender's books after two fast deposits, and got six undated totals.

## Cause

Quay kept only totals.

## Fix

It keeps each day's sums, which the export lists. A line for each advance would grow every node's state without bound; an indexer's history has those. The test was seen to fail without the fix. It was not rerun in a browser. [Exact books](../exact-books.md) has the options and the cost.
