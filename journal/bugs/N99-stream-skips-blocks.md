# N99: The stream of blocks stays open while its node skips to a snapshot

Component: storage and syncing
Status: fixed
Tests: `a_stream_of_blocks_ends_where_its_node_skips_to_a_snapshot`

## How it showed

An independent tester found it. A relay was cut off for longer than its upstream kept blocks. Its open stream then went from block 2815 to 2934, and showed 10 of 850 transfers.

## Cause

The stream ended only if its reader lagged. A snapshot sends subscribers nothing.

## Fix

It ends before any block that doesn't follow the last, so the reader fills the gap as the API tells it to. In the tester's script the stream then ended, with no jump.

## Cost

None.

## Review

An independent tester reran the case on real relays. The stream ended with no jump, and the control's stayed open and showed all 590 transfers.
