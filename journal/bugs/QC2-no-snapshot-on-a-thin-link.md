# QC2: No snapshot ever finishes on a link under 8 Mbit/s

Component: storage and syncing
Status: fixed
Tests: `a_snapshot_passes_a_thin_link_by_the_third_try_but_a_drip_never_does`

## How it showed

In an independent test, a returning sequencer and a new relay each threw away a dozen downloads of an 11 MB state over 4 Mbit/s, and never got ready.

## Cause

A download that was slower than 1 MiB/s was taken for a cheat's, every time.

## Fix

Each try that is too slow gives the next four times as long, down to 64 KiB/s. A success restores the first rate. The test failed before the fix, and the first case passes after it.

With no least rate at all, a cheat that alone holds the state which it offered could drip it for days.

## Cost

A thin link wastes up to two tries. Cheats that supply three tries in a row can make the third take 16 times as long as before.
