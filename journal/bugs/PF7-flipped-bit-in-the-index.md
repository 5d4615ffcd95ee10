# PF7: One flipped bit in the index changes a payment's amount, with no alarm

Component: indexer and webhooks
Status: fixed
Tests: `a_damaged_row_is_never_served_and_is_written_again`

## How it showed

An independent review flipped a bit in `index.sqlite`. A payment of 1,000,000 was then listed as 2,048,576, and the node was healthy.

## Cause

Entries and totals were stored bare.

## Fix

Each has a checksum that covers its key too. A read that meets a damaged one fails, so no list, export, webhook or other indexer gets it or goes past it.
The indexer also checks 1,024 entries a second by itself, newest first, and restores any rows that they have lost in the inverted index.
It writes a damaged entry again from the sources that fill a gap, and raises `index_incomplete` while it can't. Damaged totals fail `stats` until the index is restored or rebuilt.

A damaged row of the inverted index is [N13](N13-damaged-term-hides-a-payment.md).

The review's experiment was run again, and the indexer mended the entry and listed the true amount.

## Cost

Eight bytes a row, a hash for each row that is read, and the constant check. An index of an earlier build must be rebuilt.

## Review

An independent review found that the index's counters had no checksums ([N44](N44-flipped-counters.md)), and that a damaged Challenge was never mended ([N47](N47-damaged-challenge.md)). Both are fixed.
It also showed that an entry whose position has changed is left out of lists, which is now part of [N13](N13-damaged-term-hides-a-payment.md). By reading, damaged totals fail their readers and keep no block out.
