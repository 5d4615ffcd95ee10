# ST1: Idle connections kept the memory of their busiest moment

Component: node runtime
Status: fixed
Tests: `each_connection_is_charged_what_it_costs_and_plain_use_little_more`; the two "idle after" floods of `no_caller_or_single_sequencer_grows_a_node_by_256_mib`

An independent stress test found it. One address finished its calls on each HTTP/2 connection and left it idle. A body sent a byte to a frame grew a sequencer or a watcher by 1,200 MiB, and 100 small calls at once by 567.

The HTTP library's tables never shrink, and the limiter charged a flat 24 KiB. A connection now pays for its peak until it ends.
[The price of a connection](../connection-prices.md) has the design, five more ways to do the same, the cost and the wrong guesses.

Both tests were seen to fail first.
In the case that showed it, the three nodes now grow by 57, 37 and 56 MiB.

Hanging up on a caller's idle connections at first took any that had no call at that instant. `a_stranger_cant_stop_a_sequencers_calls_with_bodies_that_are_slow_to_read` then failed with a reset connection, whose address it shares with a flood.
A connection is spared if it has had a call in the last 5 s, and since the one that needs the room was opened.
