# S8: A lost reply from PostgreSQL hangs the indexer until it is restarted

Component: indexer and webhooks
Status: fixed
Tests: `a_commit_that_is_never_answered_is_given_up_and_made_again`

## How it showed

An independent review had a proxy drop one `COMMIT` and keep the socket open. Two minutes later the indexer had taken no further block, though new connections worked.

## Cause

Only the wait for a connection had a limit. The writer has one connection, and the pool waits without end for one that is given back to answer a ping.

## Fix

Every read and write of the index has 20 seconds on PostgreSQL, and 2 ms more for each entry that it writes. A connection that is given back is closed unless it answers in 5.
The server ends a session that is idle in a transaction for 30, so one that was given up on can't keep the lock. Every write was already safe to repeat.

## Cost

A database that is slower than that fails calls where it used to answer late.

## Review

An independent review read the fix, and found no call to the index without a deadline once it is open.
