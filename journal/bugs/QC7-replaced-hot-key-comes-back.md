# QC7: A replaced hot key comes back and pays

Component: rules
Status: fixed
Tests: `a_hot_key_cant_make_the_account_forget_its_owners_nonce`, `a_policy_that_was_signed_before_a_key_was_replaced_cant_bring_it_back`

## How it showed

In an independent test a leaked hot key filled the account with scattered nonces, and was replaced. Two minutes later a policy that had been signed before the leak landed, and the key paid again.

## Cause

Only a shared nonce kept the old policy out ([N820](N820-stale-rotation-brings-a-key-back.md)), and the thief made the account forget that nonce, as in [QC1](QC1-replacement-lands-too.md).

## Fix

[The nonce stays spent](../spilled-nonces.md), and Quay itself turns such a policy away, as N820 tells. The second test failed before the fix, and the first case passes after it.
On the old code the first test failed too early to count, by [QC8](QC8-thief-locks-out-the-next-hot-key.md).
