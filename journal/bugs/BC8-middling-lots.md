# BC8: Operators are not repaid from a vault of middling lots

Component: operator
Status: fixed
Tests: `credit_is_repaid_from_lots_that_are_each_a_tenth_of_it`

## How it showed

An independent test found it. The vault had twelve lots of 20 coins. An operator fronted 200, and claimed nothing in 200 blocks.

## Cause

A lot had to be worth an eighth of the credit, so more credit only raised the bar.

## Fix

With nothing better in reach it takes the largest lot that is worth its fees, if such lots add up to that eighth. That costs more claims, each at most a ten-thousandth of its lot.

Our first rule took them whenever no batch was open. We dropped it by reasoning: on a large bridge every lull would start a chain of small claims.
The second rule had 120 coins of credit claim a lone lot of 2, which an older test caught.

The test was seen to fail first. On real processes the first case has a lot back 8 blocks after burial.

## The rest of it

A third rule took middling lots only while the vault had fewer larger ones than operators. So 200 coins of credit still waited a day beside four lots of 500 and fourteen of 20. That condition is deleted, and the test's new case was seen to fail with it.
We accept the chain of small claims that it guarded against: it runs only on credit that pays for no better lot, each link stays within the bound on fees, and receipts that come meanwhile are free.
