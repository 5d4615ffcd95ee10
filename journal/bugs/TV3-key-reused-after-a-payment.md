# TV3: Python's `pay_all` raises `KeyReused` after it has paid an order of that call

Component: wallet service
Status: fixed
Tests: `test_a_reused_key_after_an_attempt_with_no_answer_leaves_the_batch_in_doubt`

An independent test paused Quay, and restarted the service during a batch with one clashing key. The other order was paid, and the error meant that nothing had changed. It showed 3 times of 5.

**Cause.** The client assumed that every attempt gets the same verdict on a key. A service that can't reach Quay records the batch, and learns of the clash later.

**Fix.** After an attempt with no answer that refusal is `Unavailable`, as others are. A later call gets `KeyReused`, and the orders that the first recorded stand.

The test was seen to fail, and the first case passes. Its script was run again at 40797c81, when others tested these fixes, and passed. No further attack is on record.
