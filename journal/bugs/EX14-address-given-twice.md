# EX14: A restored database gives one address to two customers

Status: open
Tests: none for what is left. For the rest, `no_address_goes_to_two_customers_after_failed_calls_or_from_two_databases`

## How it showed

In an independent test two calls for 1,000 addresses failed, and Ann got the next. After a restore Ben got the same, and her deposit had his reference.

## Cause

The search for forgotten addresses ended after 1,001 unopened keys, on the guess that one call at most can fail.

## Fix

Every thousandth key below an address is opened before that is given. Each call also looks whether another database has gone ahead, since two may run at once.
Two that are asked in the same moment can still give one address. It costs a few reads a call.

The first of its tests was seen to fail without the fix. The case that first showed it passes.

## What is left open

Two databases of one wallet service that are asked at the same moment can give one address to two customers. That was not reached: no fix has been tried.
