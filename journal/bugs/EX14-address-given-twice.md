# EX14: A restored database gives one address to two customers

Component: wallet service
Status: fixed
Tests: `no_address_goes_to_two_customers_after_failed_calls_or_from_two_databases`, `two_databases_that_are_asked_at_once_give_no_address_twice`

## How it showed

In an independent test two calls for 1,000 addresses failed, and Ann got the next. After a restore Ben got the same, and her deposit had his reference.

## Cause

The search for forgotten addresses ended after 1,001 unopened keys, on the guess that one call at most can fail.

## Fix

Every thousandth key below an address is opened before that is given. Each call also looks whether another database has gone ahead, since two may run at once.

That look left a race between two that are asked in the same moment. Quay takes only one opening of an address, so a reference now gets a key only if this very call's request opened it, and no other roster has it open. The loser takes the next key.

Both tests were seen to fail without their fixes. The case that first showed it passes.

## Cost

A few reads a call. The keys of a call that fails or loses are never given, and count towards the account's limit.
