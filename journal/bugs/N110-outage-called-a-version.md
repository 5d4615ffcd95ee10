# N110: An indexer whose PostgreSQL drops during its start says that the index is of another version

Component: indexer and webhooks
Status: fixed
Tests: `a_database_that_goes_down_as_it_is_opened_is_not_said_to_be_of_another_version`

## How it showed

An independent tester suspected it. The test shows it by stopping a real server while the migrations are being checked. The message invites the owner to rebuild a sound index.

## Cause

Every error of the migrator was taken for a mismatch of versions.

## Fix

A statement that fails is reported as the database's error.

## Cost

None. An indexer that can't open its database at its start still exits, and its service starts it again.

## Review

An independent tester only read the change, and found nothing wrong.
