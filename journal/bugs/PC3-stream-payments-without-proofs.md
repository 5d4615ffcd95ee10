# PC3: A wallet's stream gives payments with no proof

Component: API and Rust client
Status: fixed
Tests: `a_payment_is_proven_after_its_block_is_dropped`

## How it showed

An independent check of the promises resumed at a relay that had dropped a payment's block, and got `proofs: []`.

## Cause

The stream asked only the replica.

## Fix

It takes missing proofs from the index. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

A block's outcomes are hashed for each old block that a stream tells of. A block that the index copied, or whose signers have retired, still has no proof. An independent check later found that as [TU1](TU1-a-streamed-payment-has-no-proof.md), and the stream now tells of a gap.
