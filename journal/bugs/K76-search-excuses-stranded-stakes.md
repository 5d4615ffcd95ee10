# K76: The search excused a stranded stake after any restart

Component: rules
Status: fixed
Tests: `no_order_of_approved_spends_parts_the_vault_from_quays_books`

## How it showed

An independent review found that a game with a restart never checked that honest operators got their stakes back.

## Cause

The excuse was written for a flaw of the operator, and outlived its fix in `fcc59d2b`.

## Fix

It is deleted, so the existing games check stakes after restarts too. There is no new test: only an operator with that flaw would fail one.

## Cost

None.

## Changed tests

The search only became stricter.

## Review

An independent review compared the old rules with the new by reading, and found nothing that failed before and passes now.
