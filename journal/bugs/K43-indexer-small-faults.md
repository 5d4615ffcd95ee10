# K43: An indexer can merge two accounts' webhooks, and stop looking for Challenges with no alarm

Status: open
Tests: none yet

## How it shows

Reasoned. A transfer between two watched accounts has one id, a missing old block stops the search, and the search runs on a serving thread.

## What to try

An event for each account, a watchdog, and a blocking thread.
