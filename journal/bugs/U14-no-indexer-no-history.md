# U14: No indexer, no history

Component: operator
Status: fixed
Tests: `a_bridge_with_no_indexer_still_shows_an_old_withdrawal`, and the others in `bridge_api/operators.rs`; on real processes, `a_list_that_is_called_whole_has_a_deposit_that_was_minted_since_the_indexer_stopped`

## How it showed

A bridge could be founded with no indexer, and then forgot each crossing 12 blocks after its end. A review found it admitted in the journal.

## Fix

[Every operator keeps the archive](../operators-keep-the-archive.md), and clients ask operators for what no indexer gives them. The ceremony's network file already lists the operators, after the sequencers.

Having the ceremony demand `--indexer` would have proved only that a URL was typed. Keeping rows until an indexer has them needs indexers to be members, and lets the state grow without bound.

## What is left

Old transfers still need an indexer. So do crossings that ended before rules 5.
