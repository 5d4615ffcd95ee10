# K43: An indexer can merge two accounts' webhooks, and stop looking for Challenges with no alarm

Status: open
Tests: `a_transfer_is_a_new_event_for_the_second_of_its_accounts`

## How it shows

The first reviews listed it, from the project's own documents and journal.
In the test, a replay for a transfer's other account sends it under the id that the receiver has seen. By reasoning, a missing old block stops the search, and the search runs on a serving thread.

## What to try

An event for each account, a watchdog, and a blocking thread.
