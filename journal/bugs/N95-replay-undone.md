# N95: A webhook's replay is answered 204, and then undone by a delivery that was under way

Component: indexer and webhooks
Status: fixed
Tests: `a_replay_to_where_an_open_delivery_began_is_not_undone_by_it`

## How it showed

An independent tester found it. A receiver restored its database while a delivery was open, and asked for a replay. One payment was never sent again, with 8 webhooks of 8.

## Cause

A delivery moved the cursor only if that was still where it had found it. A replay to that very place looked like no replay.

## Fix

The relay counts a webhook's replays, and a delivery that began before one doesn't move the cursor. The tester's script then lost nothing.

## Cost

None.

## Review

An independent tester reran the case on a real relay, and none of six webhooks lost an event. It read the locking, and found no way round it.
