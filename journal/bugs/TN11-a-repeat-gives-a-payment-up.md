# TN11: Repeating a keyed payment that another copy has sped up ends at `given_up`

Component: TypeScript client
Status: fixed
Tests: `a payment that another copy has sped up is listed and given up in that version`

An independent test on real processes found it. Nobody had given it up, and it was paid.

**Cause.** The repeat marked the kept version as not made, and the list knew no other.

**Fix.** The list goes by [the one verdict](../keelchain-keys.md#one-verdict). The TypeScript test was seen to fail without it.

The case that first showed it passes.

**Cost.** The verdict's, which [TN1](TN1-a-version-from-another-copy.md) gives.
