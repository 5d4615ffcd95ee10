# N113: A lender's history shows its advances with no amounts

Component: indexer and webhooks
Status: fixed
Tests: `a_lenders_history_has_what_it_advanced_and_what_it_got`

## How it showed

An independent tester suspected it. The test shows it: a lender's export had only the fee of each request to advance, and neither what it paid nor what it got.

## Cause

A deposit was listed only under the account that it is for.

## Fix

It is listed under its lender too: as `out` once advanced, and as `in` once minted. The lender's CSV has a row for each of the two.

## Cost

An entry of the index has a wider field, so an older index must be rebuilt. A webhook for a lender's account now gets the events of the deposits that it advanced.

## Review

An independent tester exported a real lender's history, which had both rows. It found that they share one cursor and the deposit's first date, so an export that goes on from a cursor taken before the mint never has the mint.
