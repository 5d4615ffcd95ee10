# TN7: `cancel` names a dearer version of the payment as its cancellation

Component: wallet
Status: fixed
Tests: `a_payment_that_another_copy_has_lowered_is_made`

An independent test on real processes found it. It exited with 0, and the payee was paid.

**Cause.** Whatever didn't count as the payment counted as its cancellation.

**Fix.** In [the one verdict](../keelchain-keys.md#one-verdict) a transaction pays, cancels or displaces, and it cancels only if all of it goes back to the wallet. The test was written with the fix.

The case that first showed it passes.

**Cost.** The verdict's, which [TN1](TN1-a-version-from-another-copy.md) gives.
