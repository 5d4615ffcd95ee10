# Q5: A stranger can keep any node from finishing a snapshot

Component: storage and syncing
Status: fixed
Tests: `a_stranger_that_asks_for_snapshots_keeps_no_follower_from_getting_one`

## How it showed

In an independent review, a caller kept three downloads open and asked for a fourth every 32 blocks. A follower's download was cut short each time.

## Cause

A node holds four states for downloads, and dropped one for any caller that asked, even one that was being read.

## Fix

A call to the API takes the place of no state that was read in the last 128 blocks. It gets the newest of the four instead, from which the kept blocks still lead to the head.
That protection [has an end](N48-old-state-on-offer.md), and sequencers, which need recent states, [have places of their own](N49-cheat-cuts-downloads.md).

## Cost

A stranger can have followers start from an older state, and so execute more blocks.

## Review

An independent review broke the first fix in two ways, both now fixed. It let a stranger keep an old state on offer (N48), and a cheating sequencer could still cut downloads short (N49).
