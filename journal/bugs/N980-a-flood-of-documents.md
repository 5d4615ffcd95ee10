# N980: A flood of unread calls for metrics could grow a sequencer past 256 MiB

Component: node runtime
Status: fixed
Tests: `each_connection_is_charged_what_it_costs_and_plain_use_little_more`; `no_caller_or_single_sequencer_grows_a_node_by_256_mib`

## How it showed

The growth test failed now and then: its "documents on every connection" grew a sequencer by 264 and by 268 MiB, where other runs of the same build gave 168 and 172.

## Cause

An independent stress test traced it. An HTTP/2 connection cost 47 KiB and was charged 24, so 4,000 of them took 184 MiB before any call. Calls that came early made room by ending connections, and calls
that came late didn't, so the order of arrival moved the result by 90 MiB.

Our guess had been that the answers, of 99 kB each, were built and not yet counted. They add about 30 MiB.

## The fix

A connection pays for what it holds: see [the price of a connection](../connection-prices.md), which also has the cost. The limit is still 256 MiB.
The test has gained the worst order, in which all connect first, and two floods of [ST1](ST1-idle-connections.md)'s. On the old programs those three gave 228, 738 and 501 MiB, and the test failed. So did the test of prices.
It has since passed [20 times in a row](../runs/growth.md).
