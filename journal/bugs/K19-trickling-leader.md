# K19: A leader that takes only a trickle of requests keeps its whole turn

Status: open
Tests: `a_block_that_takes_one_of_a_hundred_overdue_requests_has_passed_over_the_rest`

## How it shows

The first reviews listed it, from the project's own documents and journal.
In the test, voters accept a block that takes one of a hundred overdue requests. By reasoning, three such turns in a row delay a request for 90 seconds.

## Cause

A turn ends early only if the oldest request of a queue is passed over.

## What to try

End it when any request has waited while blocks had room.
