# N149: A relay whose only link is slower than Quay stays ready while it falls behind

Status: open
Tests: none yet

## How it shows

An independent tester found this way round [N135](N135-ready-while-replaying.md), in 2 runs of 2 on real processes. A relay's one upstream passed 1,500 bytes a second, while a wallet paid 19 times a second.
After 78 s the relay was healthy at block 293 of 1,475, gave an old balance, and showed a lag of 0. A client that sends a floor should be safe.

## Cause

It compares its head only with the newest block that it has heard of, and it heard of none. Its polls share one connection with the stream of blocks, and probably wait behind that (not traced).

## What to try

Poll on a connection of its own, or count a follower as behind when no poll of the last 30 s has been answered.
