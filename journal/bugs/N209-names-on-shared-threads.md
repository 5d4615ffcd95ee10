# N209: `status` and `doctor` look up members' names on shared threads

Component: operating and upgrading
Status: fixed
Tests: `a_name_is_looked_up_while_every_shared_thread_is_taken`

## How it showed

The first reviews reasoned it, as part of [K44](K44-small-ones.md). Members whose names resolve slowly could make honest ones look silent.

## Cause

The HTTP client put each lookup, which can't be cancelled, on the runtime's blocking threads.

## Fix

When they ask nodes how they are, each lookup has a thread of its own.

## Cost

A thread for each name, for as long as its lookup takes. Their client of Quay still looks up sequencers' names on the shared threads.

## Review

An independent tester read the change, and found no fault. No slow name was tried.
