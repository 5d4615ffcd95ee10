# TN4: A `pay all` that another copy has sped up is called never made

Component: wallet
Status: fixed
Tests: `a_payment_that_another_copy_has_lowered_is_made`, `a payment that another copy has sped up is listed and given up in that version`

An independent test on real processes found it. The payee had the coins.

**Cause.** With no marker, only the very same amount made a version.

**Fix.** See [the one verdict](../keelchain-keys.md#one-verdict). The TypeScript test was seen to fail without it.

The case that first showed it passes.

**Cost.** The verdict's, which [TN1](TN1-a-version-from-another-copy.md) gives.
