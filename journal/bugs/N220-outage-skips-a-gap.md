# N220: After an outage of its database, an indexer's webhooks skip a gap that it could fill

Component: storage and syncing
Status: fixed
Tests: `an_outage_of_the_database_makes_no_gap_a_lasting_one`

## How it showed

An independent review suspected it. After 10 seconds without its database, an indexer took any gap for a lasting one. A webhook that read first would get a `gap` event, and later events before the missing ones. The test breaks a table of SQLite's, and PostgreSQL was not run.

## Cause

One flag said that mending had failed for 10 seconds, whatever had failed: the database, the archive, or another gap.

## Fix

Each gap has its own wait, which counts only while attempts to fill that gap fail and the index can be read and written.

## Cost

A gap that grows or shrinks starts its 10 seconds again.

## Review

An independent tester read the fix and found no fault. It did not run this case.
