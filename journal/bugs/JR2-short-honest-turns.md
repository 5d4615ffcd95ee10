# JR2: Three cheats can cut every honest turn to about a second

Component: sequencer and consensus
Status: open
Tests: `nor_do_three_that_share_out_the_leaders` (expected to fail)

A cheat streams a request to one voter and hides it from the leader. That voter complains after a second, and with the three cheats that makes the four complaints which all others join.
The test shows the voter's part. The rest is reasoned.

Quay doesn't halt, since a turn's first view is left to the timeouts. But the cheats keep their whole turns, so with turns of 30 s they lead about nine tenths of the time.

## Cause

A voter [grows more patient](../request-streams.md#censors) with a stream only once it has been late under more than three leaders. Each cheat picks on the same three in every round, and three cheats cover all nine.

## What was weighed

Counting turns in place of leaders would let three censors buy patience against an honest stream. Counting leaders across all streams would let a cheat's stream buy it. Neither was built.
