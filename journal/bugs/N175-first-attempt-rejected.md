# N175: A payment that landed is reported as rejected, at its first and only attempt

Component: storage and syncing
Status: fixed
Tests: `nor is a first attempt that lands in a block that its node skips`, `a_payment_that_landed_in_a_block_which_nothing_proves_is_not_called_rejected`

## How it showed

An independent tester found it, on real processes, as a way round the fixes of [N108](N108-resumed-as-rejected.md) and [N131](N131-lost-answer-then-no.md). A relay forwarded a payment, which landed. While it still held the call, the relay skipped to a snapshot, and answered that the nonce was spent.
The TypeScript `send` threw `RejectedError`, and `ferry wallet send` said "rejected".

## Cause

A node can't tell a request that landed in a block that it lacks from one whose nonce another took, so "the nonce is spent" never means "not paid". Both earlier fixes kept a case in which the wallet believed a "no" unchecked. The command line believed every one.

## Fix

No such case is left. The TypeScript wallet checks every "no" to a payment: it is a rejection only if a proof shows the nonce unspent. Otherwise it is the outcome that any node proves, or `MayHaveLandedError`.
The Rust client, and so every command, words a spent nonce as "the request may have landed".

Nodes answer as before. A 202 from a node that skipped blocks would only put off the same answer until the next attempt.

## Cost

Every rejection of a payment takes a call to each node, which waits up to 5 s for one that hangs, and two reads. If Quay can't be read just then, the request stays unanswered.
If another program with the same key takes the nonce, `send` throws `MayHaveLandedError` although nothing was paid. `RejectedError` has lost `followsLostAnswer`.

Requests that pay nobody, such as a reclaim, are not checked: making one again does no harm.

## Review

The tester's case, run again, gave `MayHaveLandedError` 3 times of 3, and its control was confirmed.

Another independent tester sent overdrafts among good payments with the TypeScript wallet, on real processes at 1c67f301: with every node up, with a sequencer down, and with an operator hung as well.
Each overdraft was a `RejectedError`, after 5 s in the last case. Each good payment was made once, and none stayed unanswered.
