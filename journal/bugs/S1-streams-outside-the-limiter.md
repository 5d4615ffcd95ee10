# S1: One address stalls a node with streams of block updates, or of snapshots

Component: storage and syncing
Status: fixed
Tests: `a_strangers_streams_of_block_updates_hold_up_no_block`, `a_strangers_calls_for_snapshots_hold_up_no_user`, `an_answers_stream_works_in_its_callers_places`, `a_party_with_many_slow_streams_takes_turns_with_the_others`, `no_route_works_outside_its_callers_budget`

Also reported as S5.

## How it showed

An independent review held 12,000 streams of `/v1/blocks/updates` from one address. After one full block the node needed half a minute for the next,
which is enough to get an operator suspended. As many calls for snapshots kept a user's outcome waiting as long.

## Cause

The limiter ran a route's handler in its caller's time slices and worker places, but polled the stream that the handler returned outside both.
Three routes also had no bound of their own: block updates took no place among the streams, `follow` took a worker place for its first portion only, and the CSV took none.

## Fix

`Caller::work` runs both the handler and each step of its stream, so no route can opt out. `/v1/blocks/updates` takes one of the `streams_max` places.
Every portion of `follow` waits for one of its caller's places for blocks. Those are apart from its other places, so that followers behind a proxy don't
wait for the proofs of wallets behind it.

`/v1/accounts/{id}/updates` takes no place. A wallet holds one for as long as it is open, each step reads one row, and that is now charged.

`no_route_works_outside_its_callers_budget` takes its routes from the router of Quay's API, which sequencers, operators and relays share, so a new one fails until it has a sample call.
The few routes that one role adds pass the same limiter, but that test doesn't walk them.

The review's floods were run again on real processes. The attacked operator stayed active, at most 4 Quay blocks behind, and a user's outcomes took 0.1 s under the flood of snapshots.

## Cost

A node serves 256 streams of block updates and of crossings together, where block updates had no bound but memory. One address has 8 reads of blocks under way at most.

## Changed tests

- The four timed tests in `crates/quay/follower/tests/streams.rs` keep their names and their load, and count large pieces of answers in place of seconds.
  A piece took 2 to 3 ms, so the old limits of 3 s and 2 s stood for about 1,000 and 800. The new ones are 300 and 100. In the two about a user's wait the node
  has one thread of each kind, so that a paused thread can't change the count.
- `an_address_that_fills_the_nodes_memory_with_idle_streams_keeps_no_other_out` holds streams of an account. Those of blocks now run out of places before they fill the memory.

## Review

An independent review undid the fix and ran the changed tests. The two attacks then failed, with 11,881 pieces against a limit of 300 and 9,361 against 100, and so did the two tests of the cause.
The controls passed, with 0 and 2. The limit of 256 streams alone would pass the test of block updates, but `a_party_with_many_slow_streams_takes_turns_with_the_others` holds the rest.
The test of idle streams still fills the memory, and now checks that it got past 1,000. All are as strict as before.

By reading, followers can't be starved through the new limits. `follow` takes no stream's place, and no node uses block updates. A place for blocks is held for one read,
and never while a follower waits for a block or leaves its answer unread.
