# TN14: `giveUp` by the first txid does nothing after `speedUp`

Component: TypeScript client
Status: fixed
Tests: `a payment is given up by its first txid after it was sped up`

An independent test on real processes found it. It threw nothing, and the payee was paid.

**Cause.** The dearer version counted as a rival that had cancelled it already.

**Fix.** [TN1](TN1-a-version-from-another-copy.md)'s: any of its txids names the version that Keelchain has. The test was written with the fix.

The case that first showed it passes.

**Cost.** The verdict's, which [TN1](TN1-a-version-from-another-copy.md) gives.
