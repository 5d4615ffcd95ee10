# K49: The example operator's configuration leaves state roots unchecked

Component: operator
Status: fixed
Tests: `every_configuration_flushes_every_block`, `a_certified_invalid_block_stops_a_follower`

## How it showed

By reading, in an independent review. With `flush = "rarely"` a false root is noticed up to an hour late. And a folder that held one wouldn't open once the setting was changed.

## Cause

The example chose the fast setting, though the ceremony doesn't. Whether saved roots might be false was judged by the present setting, and not by the one that wrote them.

## Fix

The example has `lazily`. The block log notes for good that it has been written with roots unchecked.

## Cost

An operator that copies the example hashes every block's changes. An owner who chooses `rarely` still has its [limit](../no-trie.md).

## Changed tests

`a_false_root_proves_nothing_stops_it_and_never_keeps_it_from_starting` asserted that the folder won't open under another setting. It now asserts that it opens, proves nothing and stops.

## Review

An independent review read the fix, and found no fault. The changed test asserts the opposite on opening, which is the fix, and still demands that the false root proves nothing and stops the replica.
The harness went on running operators with `rarely`, until it was [built from the shipped files](../test-rig.md#shipped-settings).

## The second fix

The setting [is deleted](../one-mechanism.md#one-way-to-check-a-root), so every replica checks every root before it saves the block.
