# K43: An indexer can merge two accounts' webhooks, and stop looking for Challenges with no alarm

Component: indexer and webhooks
Status: fixed
Tests: `a_transfer_is_a_new_event_for_the_second_of_its_accounts`, `an_event_for_the_payer_alone_says_so_and_a_replay_takes_its_id`, `a_keelchain_node_that_lacks_an_old_block_raises_an_alarm`

## How it showed

The first reviews listed it, from the project's own documents and journal.
In the test, a replay for a transfer's other account sends it under the id that the receiver has seen. By reasoning, a missing old block stops the search, and the search runs on a serving thread.

## Cause

An event's id named its entry, whichever account it was sent for. The search left its alarm to the overview, which reads only new blocks.

## Fix

A webhook that has a transfer's sender or a deposit's lender, and not the account that is paid, gets the event under an id of its own, with `as_payer`. So a replay for an added account gives each of its payments as new.
An event for each account was turned down: a receiver that has both would be told of every payment between them twice.

The search raises `challenges_unread` once it has failed for 30 seconds. It derives graphs on a blocking thread, which no test shows.

## Cost

A new form of id, and a new alarm. A receiver that adds the account which was paid hears of that transfer under a second id, so it must count debits by `request`. One that adds the sender has had the event already, and gets no new one.

## Review

An independent tester reran the first case, which passes. It found the guide's new rule wrong for a webhook with no accounts ([N201](N201-guide-credits-strangers.md)). It did not try `challenges_unread`.
