# U29: The books count Quay's fees as taken out

Component: operator
Status: fixed
Tests: `the_fees_of_its_owners_withdrawal_are_costs`

## How it showed

The books' own design admitted it: the fees of `ferryd operator withdraw` and `ferryd lender send` counted as the owner's money. Its other half is [N941](N941-change-taken-for-a-withdrawal.md).

## Cause

Quay tallied only the fees of offers.

## Fix

It tallies every fee that an operator or a lender pays, and a withdrawal's once that is paid. Fees under rules 3 left no record, and stay as they were. The test was seen to fail without the fix. [Exact books](../exact-books.md) has the options and the cost.
