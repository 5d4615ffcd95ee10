# N13: A flipped bit in an indexer's inverted index hides a payment from a list until the indexer's own check comes round to it

Status: open
Tests: `a_list_that_a_damaged_term_has_cut_short_is_not_served`

## How it showed

While fixing [PF7](PF7-flipped-bit-in-the-index.md). A checksum shows that a row which was found is sound, but not that every row was found.

## Cause

An account's list is the rows of `terms` that have its key. A row whose key has changed is simply not among them. Webhooks read the entries in order, and don't depend on it.

## Fix

In part. The indexer's check of 1,024 entries a second puts such a row back, which takes about 17 minutes for each million entries. A reader whose cursor passed
the payment meanwhile misses it. A whole cure needs checksums on the database's pages: PostgreSQL has them with `initdb --data-checksums`, and the SQLite that we bundle has none.

## Review
