# QC12: A free flood of openings shed cancels at a sequencer

Component: sequencer and consensus
Status: fixed
Tests: `no_free_flood_takes_the_room_of_a_reclaim_a_cancel_or_a_report`

An independent test of Quay found it. While a caller with no coins flooded a sequencer with openings, 36 of another's 43 cancels got 429.

All of strangers' free requests but reclaims shared one queue of 2 MiB: openings, cancels and reports of false claims. A cancel or a report that paid a fee could be shed as a withdrawal is.

Cancels now wait with reclaims. The report suggested that reports do too, but while a false claim is open anyone can make any number of valid reports for nothing, so they have a queue of their own.
The owner of one withdrawal can do the same with cancels, under different nonces, so only two reclaims or cancels of one withdrawal may wait in a queue.

It costs up to 2 MiB more for each sequencer's reports. A flood of valid reports can still turn away another report for a block, by which time one of them has landed.
Over 4,000 reclaims of as many withdrawals, or half as many if each is sent twice, still fill one sequencer's queue until blocks drain it.

The tests were not run without the fix, and the case that showed it has not been rerun.
