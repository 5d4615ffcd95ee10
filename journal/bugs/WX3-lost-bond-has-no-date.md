# WX3: A lost bond is left out of the last day's profit

Component: operator
Status: fixed
Tests: `a_lost_bond_counts_in_the_last_day_only_for_a_day`

## How it showed

An independent review of the console saw "Last day" at −0.0016 just after a bond of 100 coins was lost. A bounty was left out too.

## Cause

Tallies had no dates, so the periods added up Keelchain's transactions alone.

## Fix

Quay dates them, and a period adds up both ledgers' entries. The test was seen to fail without the fix. It was not rerun in a browser. [Exact books](../exact-books.md) has the options and the cost.
