# N13: A flipped bit in the key of an indexer's row can hide a payment from its lists

Component: indexer and webhooks
Status: fixed
Tests: `a_list_that_a_damaged_term_has_cut_short_is_not_served`, `a_list_that_a_damaged_position_has_cut_short_is_not_served`, `either_copy_of_the_terms_is_enough_and_mends_the_other`, `no_reader_passes_an_entry_whose_position_is_damaged_and_it_is_put_back`, `a_gap_whose_bounds_are_damaged_is_told_as_it_was`, `an_indexer_says_that_it_lacks_a_crossing_whose_key_is_damaged`

## How it showed

A developer found it while fixing [PF7](PF7-flipped-bit-in-the-index.md). A checksum shows that a row which was found is sound, but not that every row was found.
An independent review showed the same for an entry's own position, and noted that the keys of archived crossings and the bounds of gaps had no checksums.

## Cause

An account's list is the rows of `terms` that have its key. A row whose key has changed is simply not among them.

## Fix

Each key has a second witness.

- The inverted index is kept in two tables, and a list is drawn from both. So damage to one hides nothing, and the indexer's check writes the row again.
- Every entry has a row in both under one common term. A list, a block's page or a webhook that finds an entry named in both but missing fails, as for a damaged body. The entry is fetched again, or the check finds it under its false key and puts it back.
- A gap's bounds are stored again with a checksum.
- An indexer counts an account's archived crossings against Quay's count ([K20](K20-lists-may-be-partial.md)), and says `has_archive: false` if they differ. It doesn't mend that row, and a lookup of one crossing whose own key is damaged finds nothing there. Clients then [ask operators](../operators-keep-the-archive.md): `a_wallet_asks_operators_for_what_an_indexer_does_not_find`.

Damage to the same row in both tables still hides it until the check comes by.

## Cost

The indexer writes over twice as many rows of the inverted index, and a list takes twice the lookups. Neither was measured. A page of an account's crossings counts all of them in the database's index.

## Review

An independent tester damaged a running SQLite indexer in six ways: a term in each copy, an entry's position thrice, and a deleted entry. Each list was whole, or failed and was mended in about a second; damage to both copies at once hid the payment for a moment, as the fix admits. A damaged key of a crossing gave `has_archive: false`, but raised no alarm. PostgreSQL was not run, and webhooks and gaps were only read.
