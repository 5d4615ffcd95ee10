# N176: An open stream of crossings stays on an old state for good

Component: API and Rust client
Status: fixed
Tests: `an_indexers_stream_sends_a_crossing_that_began_and_left_the_state_between_two_looks`, `a_stream_tells_of_a_crossing_that_ended_and_left_the_state_between_two_looks`, `a_stream_says_when_a_crossing_began_and_left_the_state_between_two_looks`

## How it showed

An independent tester paused a relay for longer than `finished_blocks` while a withdrawal was under way. The stream's last event stayed `batched`, while the same node's lookup said `paid`.

## Cause

A stream looks only at the state, twice a second. A node that catches up can end a crossing and drop its row between two looks.

## Fix

When a crossing leaves the state before the stream has sent its ending, the stream sends the ending from the node's index. If the node has no index, or that doesn't show it within 10 s, it sends an event named `gone`.

## Cost

Readers may get a third kind of event. A crossing that both began and left the state between two looks is in no state that the stream sees. But Quay counts each account's endings, so the stream sends `gap` when that count rises by more than it has told of.
It errs towards sending one too many.

## Review

An independent tester ran the first case again on real processes at 1c67f301. After a pause of 25 blocks the stream's last event was `paid`, in 2 runs of 2.
The event `gone` was not run. By reading, the TypeScript client takes it, like any event, as a sign to read again.

## One that begins and ends between two looks

A review of known issues pointed out that an indexer has such a crossing, and sent only `gap`. The stream now looks for the account's leaves between the two looks, and sends them if it finds as many as Quay counted.
It gives the index 10 s. `gap` is left for a node with no index, for endings beyond the newest page of each kind, and for a second leap during that wait.
The test was seen to fail without this. It was not run on real processes.
