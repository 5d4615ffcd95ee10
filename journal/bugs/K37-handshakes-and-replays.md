# K37: Strangers can take every place for handshakes, and an overheard call can be replayed to the limiter

Component: signing
Status: fixed
Tests: `wiretaps::a_stranger_that_replays_a_members_call_costs_it_no_connection` in `cosigner`, and `handshakes::tests` in `consensus`

## How it showed

The first reviews listed it, from the project's own documents and journal.
In the test a stranger's replays counted as the member's connections, so a full server dropped the member's own.
That two subnets could take all 1,024 places for handshakes was reasoned.

## Cause

Any copy of a signed call proved whose connection it came on. And once the places were taken, it was the newcomer that was turned away.

## Fix

Calls now go on [the members' channel](../members-channel.md), where none can be replayed. That replaced the first fix for replays, and its costs, which were these.
Only a call's first copy, at one of the last 64 heights or later, makes a connection the member's. A node remembers each key's 256 highest calls, and takes any below those for a replay.
Calls are signed with fresh randomness, so a member's own repeat is new. A replay is still answered, but among the stranger's connections, and it uses none of the member's places for calls.

Past 512 unfinished handshakes, the listener ends the oldest of the subnet that has the most. So a newcomer always has a place, and no peer's address needs to be known.

## Cost

A cheating member can have twice as many calls in flight, by replaying its own. A node keeps some 30 KiB for each key that has called it.

Just after a restart, calls of the last 64 blocks can each be replayed once, until their member has made 256 more. Whoever can deliver a copy before the original can also cut the connection.
Strangers with over 500 subnets can end a peer's handshake, if they open 512 connections within its round trip. They can't end a link that is up, and either end may dial.
The listener's tests use made-up connections.

## Review

An independent tester flooded the peer ports of four sequencers on real processes with silent connections, from 200 and from 2,000 subnets, while two were restarted or paused. Strangers held about half of the places, where they had held all, and all four had new blocks within 10 s each time. The old code recovered too, except after one of three restarts under the fastest flood. Replayed calls were only read, and nothing was found.
