# N13: A flipped bit in the key of an indexer's row can hide a payment from its lists

Status: open
Tests: `a_list_that_a_damaged_term_has_cut_short_is_not_served`, `a_list_that_a_damaged_position_has_cut_short_is_not_served`

## How it showed

While fixing [PF7](PF7-flipped-bit-in-the-index.md). A checksum shows that a row which was found is sound, but not that every row was found.

## Cause

An account's list is the rows of `terms` that have its key. A row whose key has changed is simply not among them. Webhooks read the entries in order, and don't depend on it.

## Fix

In part. The indexer's check of 1,024 entries a second puts such a row back, which takes about 17 minutes for each million entries. A reader whose cursor passed
the payment meanwhile misses it. A whole cure needs checksums on the database's pages: PostgreSQL has them with `initdb --data-checksums`, and the SQLite that we bundle has none.

## Review

An independent review showed the same for an entry's own position. Lists leave that entry out, and a webhook that has yet to reach it may too.
By reading, the indexer's check raises `index_incomplete` when it comes to the row, but can't mend it. The keys of archived crossings and the bounds of gaps have no checksums either.
