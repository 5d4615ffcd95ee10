# U3: Two databases that take the same keys at once both pay

Component: wallet service
Status: fixed
Tests: `each_key_is_paid_once_or_never_and_every_final_answer_is_true`, `a_key_is_paid_once_whatever_the_nonce_and_however_much_later`

## How it showed

[The fix of N822](N822-database-ahead-pays-twice.md) admitted it.

## Cause

Each noticed the other only after Quay had executed its payments.

## Fix

[Payment keys](../payment-keys.md): Quay accepts only the first.

Without the fix these tests end early, since a second database refuses or exits, so none was seen to pay twice. It had no script of its own.
