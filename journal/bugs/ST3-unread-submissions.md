# ST3: An unread answer to a submission kept an old state in memory

Component: storage and syncing
Status: fixed
Tests: `an_unread_answer_to_a_submission_keeps_no_state_in_memory`

An independent stress test found it. One connection submitted empty lists and granted no window. After 821 calls a sequencer had grown by 717 MiB more than its neighbour, and the limiter counted 7.

A submission kept the block at which it began, state and all, to know later whether that block had admitted each request. Its limit of 10 s was looked at only when the answer was read.

It now works that out at the start, and keeps the requests encoded, which the charge for the call's body covers. They used to be kept decoded after the charge for decoding had ended.
Two more routes held a state while they queued for a thread: a read of many rows, and a look-up of an archived crossing. Both now take the state when their turn comes. Those two have no test.

It costs one more check of admission and one encoding for each request, in place of a copy. That was not timed.
We did not end answers that go unread for long, as the report suggested: a snapshot's piece on a thin link rightly takes minutes.

The case that showed it now leaves the sequencer 20 MiB above its neighbour.

The tests were written after the fix, and were not run without it.
