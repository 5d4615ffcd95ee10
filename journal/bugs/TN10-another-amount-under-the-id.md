# TN10: An id that another copy paid with another amount is called paid in full

Component: wallet
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test on real processes found it. The payee had 0.1 of 1.

**Cause.** The fix for [TJ5](TJ5-a-lowered-payment-is-called-never-made.md) ignored the amount.

**Fix.** See [the one verdict](../keelchain-keys.md#one-verdict). The TypeScript test was seen to fail without it.

The case that first showed it passes.

**Cost.** The verdict's, which [TN1](TN1-a-version-from-another-copy.md) gives.
