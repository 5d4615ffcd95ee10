# Q8: A sequencer that lost its disk can vote to skip a view that it had voted to finalize

Status: open
Tests: `a_sequencer_with_no_disk_does_not_skip_a_view_that_it_voted_to_finalize`

## How it shows

Nothing forks, but the two votes look like equivocation by an honest node. Random crashes showed it in 2 of about 690 runs.

## Cause

It can't know its last vote, and Quay may need its vote to skip.

## What to try

[The journal](../rejoin.md) argues that no cure keeps Quay live. That argument has yet to be attacked.
