# BC8: Operators are not repaid from a vault of middling lots

Status: open
Tests: none for what is left. For the rest, `credit_is_repaid_from_lots_that_are_each_a_tenth_of_it`

## How it showed

An independent test found it. The vault had twelve lots of 20 coins. An operator fronted 200, and claimed nothing in 200 blocks.

## Cause

A lot had to be worth an eighth of the credit, so more credit only raised the bar.

## Fix

With nothing better in reach it takes the largest lot that is worth its fees, if such lots add up to that eighth and the vault has fewer larger ones than operators. That costs more claims, each at most a ten-thousandth of its lot.

Our first rule took them whenever no batch was open. We dropped it by reasoning: on a large bridge every lull would start a chain of small claims. There an operator still saves up for a large lot, and is paid on Quay after a day.
The second rule had 120 coins of credit claim a lone lot of 2, which an older test caught.

The test was seen to fail first. On real processes the first case has a lot back 8 blocks after burial.

## What is left open

While the vault has a larger lot for each operator, credit waits for one and not for a middling lot, and is cashed after a day. That was not reached: no fix has been tried.
