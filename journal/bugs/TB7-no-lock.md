# TB7: A lock file that can't be written means no lock

Component: wallet
Status: fixed
Tests: `a_lock_that_cannot_be_written_is_still_held`

## How it showed

An independent test gave a wallet to another user, but not its lock file. Commands overwrote each other's saves, and 150 ids made 159 payments.

## Cause

Any failure to make the lock was taken to mean a folder that can't be written.

## Fix

The lock is opened for reading if need be. One that exists and can't be opened at all is an error.

Its tests were not seen to fail for this cause. The case that first showed it passes.
