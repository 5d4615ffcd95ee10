# JR2: Three cheats can cut every honest turn to about a second

Component: sequencer and consensus
Status: fixed
Tests: `three_that_hide_requests_from_an_honest_leader_end_no_turn`, `cheats_that_hide_requests_from_leaders_shorten_no_turn_and_buy_no_time_to_censor`, `nor_do_duties_that_only_the_leader_was_sent_and_takes_first`

A cheat streams a request to one voter and hides it from the leader. That voter complains after a second, and with the three cheats that makes the four complaints which all others join.

Quay doesn't halt, since a turn's first view is left to the timeouts. But the cheats keep their whole turns, so with turns of 30 s they lead about nine tenths of the time.

## Cause

A voter grew more patient with a stream only once it had been late under more than three leaders. Each cheat picks on the same three in every round, and three cheats cover all nine.

## What was weighed

Counting turns in place of leaders would let three censors buy patience against an honest stream. Counting leaders across all streams would let a cheat's stream buy it. Neither was built.

## Fix

A sequencer [complains only of its own stream](../turn-watch.md#the-rule), and copies to it what waits in the others. So a hidden request reaches the leader before anyone complains of it.
