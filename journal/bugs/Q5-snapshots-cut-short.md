# Q5: A stranger can keep any node from finishing a snapshot

Status: fixed
Tests: `a_stranger_that_asks_for_snapshots_keeps_no_follower_from_getting_one`

## How it showed

In an independent review, a caller kept three downloads open and asked for a fourth every 32 blocks. A follower's download was cut short each time.

## Cause

A node holds four states for downloads, and dropped one for any caller that asked, even one that was being read.

## Fix

A call to the API takes the place of no state that was read in the last 128 blocks. It gets the newest of the four instead, from which the kept blocks still lead to the head.
A sequencer needs a recent state, so its question, which comes over the sequencers' own links, still makes room.

## Cost

A stranger can have followers start from an older state, and so execute more blocks. A sequencer that cheats can still cut downloads short.

## Review
