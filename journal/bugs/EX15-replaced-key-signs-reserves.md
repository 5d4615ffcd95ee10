# EX15: A replaced key answers a new challenge

Component: wallet service
Status: fixed
Tests: `a_replaced_key_cannot_answer_a_new_challenge_over_an_old_block`

## How it showed

An independent test edited the challenge in an old proof of reserves, and signed it with a key that had been replaced. `verify` passed it, for an account that was empty.

## Cause

Signers were judged by the policy in the proof's own block, and nothing dates a signature.

## Fix

They are judged by the present policy too, and `verify` shows the present balance. So an honest proof stops verifying once its signers are replaced.
The first try took that policy from the state that `verify` downloads. The test still failed, since a snapshot can be older than the newest block.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
