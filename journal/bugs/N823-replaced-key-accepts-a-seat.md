# N823: A key that was replaced can accept a seat for its account

Component: rules
Status: fixed
Tests: `a_key_that_was_replaced_cannot_accept_a_seat_for_its_account`

## How it showed

An independent review read the rules against the promise that such a key can do nothing on Quay. With an operator's help it could use up the one seat that its account may ever hold. It moved no coins. It was never released.

## Cause

An heir's acceptance and a candidacy are signed outside any request, and were checked against the account's id.

## Fix

Both are refused unless that key still acts alone for the account.
