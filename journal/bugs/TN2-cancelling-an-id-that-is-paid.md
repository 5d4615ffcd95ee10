# TN2: An id that another copy has paid is cancelled, and called never made

Component: wallet
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test on real processes found it. Whoever then paid anew under another id paid twice.

**Cause.** Only paying looked for the marker.

**Fix.** In [the one verdict](../keelchain-keys.md#one-verdict) a keyed payment is made by any try of its key with its terms. The stale try stays dropped until it is cancelled, since it could be mined too, and every answer after that names the one that paid. An earlier form of the TypeScript test was seen to fail without it.

The case that first showed it passes.

**Cost.** The verdict's, which [TN1](TN1-a-version-from-another-copy.md) gives.
