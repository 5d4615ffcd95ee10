# TA3: A rebuilding indexer looks whole while it lacks crossings

Component: API and Rust client
Status: fixed
Tests: `an_index_says_that_it_lacks_crossings_while_it_is_still_fetching_them`

## How it showed

An independent test retired the old indexer once the new one had been healthy for 15 s. The new one lacked all of 100 sampled deposits.

## Cause

The alarm heard only from the end of a pass of mending, which doesn't end while it makes progress. The archive's gaps were shown nowhere.

## Fix

A loop of its own reads both kinds of gap each second, shows them in `/health`, and drives the alarm. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

Mending that takes over 10 s raises `index_incomplete` until it ends.
