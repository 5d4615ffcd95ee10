# K71: Some failing cases went into the limits unfixed, while the first trust row says that all five promises hold

Component: storage and syncing
Status: open
Tests: `a_request_that_a_node_sits_on_is_answered_though_the_others_have_no_room_at_all` (expected to fail; shared with K13)

## How it shows

The first reviews listed it, from the project's own documents and journal.
They are now among the known issues.

## Cause

See K10, K13 and K14.

## What to try

This ends when those do.

## Where it stands

It has no fix of its own, and waits for [K13](K13-overload.md), whose attempts failed.
