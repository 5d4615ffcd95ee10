# BC12: A Merge never pays a lasting spike

Component: operator
Status: fixed
Tests: `many_small_receipts_are_merged_and_repaid_while_fees_stay_high`

## How it showed

An independent test found it. At a steady 30 times normal fees, an operator with 20 small receipts had no lot back after 80 blocks.

## Cause

A Merge or a Cash believed at most 20 times the normal rate, however long a higher one lasted.

## Fix

It pays a rate that has lasted, as Claims and Takes do, as far as its one coin of 0.05 goes. By arithmetic that is about 110 times normal for the largest Merge, and a lot must hold 165 coins to be worth claiming at that rate.

The test was seen to fail first. On real processes the first case is repaid.
