# N44: A flipped bit in an index's height or in a webhook's cursor loses every later payment

Component: indexer and webhooks
Status: fixed
Tests: `a_flipped_bit_in_a_webhooks_cursor_loses_no_event`, `a_flipped_bit_in_the_indexs_height_loses_no_block`, `a_flipped_bit_in_the_count_of_leaves_loses_no_crossing`

## How it showed

An independent review of [PF7](PF7-flipped-bit-in-the-index.md) stopped an indexer, set a high bit in one of these three numbers, and started it again.
In two minutes the webhook never got all its events, or the archive its later crossings.

## Cause

Entries had checksums, but the numbers that say how far the index and its readers have come had none. Whatever lies below such a number is taken as done, so no gap is noted.

## Fix

Each is stored twice, bare and with a checksum, in `crates/quay/indexer/src/counters.rs`. The bare one counts only if the other is damaged, and the next write mends both.
Damage to both copies of one number is not caught.

## Cost

Three columns, and one more query when a cursor moves.

## Review

An independent review read the fix, and ran nothing. A cursor is now read and then written, which is safe since each write begins by taking the database's one lock.
Each seal covers its counter's name, so one can't pass for another. The bounds of gaps still have no checksum: by reasoning, a flipped bit there can make a gap look smaller than it is.
