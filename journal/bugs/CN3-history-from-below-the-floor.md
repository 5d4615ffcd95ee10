# CN3: The history answers from below the client's floor

Component: API and Rust client
Status: fixed
Tests: `the_history_answers_from_min_height_or_not_at_all`, `the history takes no answer from below the client's floor`

## How it showed

An independent test cut off the first of two indexers. The client's own confirmed payment was missing from its history, with no error.

## Cause

The history's routes had no `min_height`, and the client didn't look at an answer's `height`.

## Fix

They take it, and the client sends its floor and checks the answer. The tests were seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

While every indexer is over 5 s behind the floor, the history throws. An indexer of the last release refuses `min_height`, so indexers are upgraded before clients.
