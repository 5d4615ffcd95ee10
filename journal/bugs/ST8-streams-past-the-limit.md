# ST8: The limit on listeners counted connections, not streams

Component: storage and syncing
Status: fixed
Tests: `listeners_are_counted_by_the_stream_however_few_connections_carry_them`; `one_caller_gets_no_more_streams_passed_on_than_a_member_takes`

An independent stress test found it. Over ten HTTP/2 connections a member took 10,000 wallets' streams, where it promises 2,048.

A connection took one place however many streams it had, and kept it after they had ended. Now each call takes a place, until it ends.
The cost is that a back end which carried more than 2,048 streams to one member must spread them, or use a relay.

One of our own tests leant on the bug: it filled a node's memory with over 10,000 such streams. It fills it with streams of blocks now.

In the case that showed it, the member now takes 2,048.

`ferry web` made a connection to a node for each stream, uncharged, and used up its files. It now charges the caller 64 KiB for a wallet's stream, and 512 KiB for any other call. So it passes on about 1,700 streams, or 250 other calls, at once.

The tests were written after the fix, and were not run without it.

The first case then failed in its own tidying up, by shutting down a connection that `ferry web` had closed. A copy that allows that was run on the programs of `f72f98c4`: the member took 2,048 streams, and `ferry web` 1,684, with 1,701 files open. A second reader found that the copy changes only the set-up.
