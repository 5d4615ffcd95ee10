# W7: The TypeScript client takes an honest answer about a stuck Sweep for a lie

Component: TypeScript client
Status: fixed
Tests: `a deposit whose signed Sweep waits for fees to fall can be read to its end`

## How it showed

In an independent review a signed Sweep stayed unmined until near its deposit's timeout, and the account's list of deposits threw `ProofError`.

## Cause

Quay plans a deposit for longer once its graphs are stored. The proof does not show that, and the client knew only the shorter limit.

## Fix

The client accepts either limit. Before the shorter and after the longer, the state is still worked out from the proof.

## Cost

For ten blocks `signing` or `expiring` is a node's word. Neither is final.

## Review

An independent review compared each branch of `checkDeposit` with the node's, by reading, and found no other state on which they differ. No existing test was changed.
