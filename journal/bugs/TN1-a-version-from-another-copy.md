# TN1: `giveUp` of a payment that another copy has sped up cancels nothing

Component: TypeScript client
Status: fixed
Tests: `a payment that another copy has sped up is listed and given up in that version`

An independent test on real processes found it. `sent()` ended at `given_up` while the payee was paid. TN2 to TN5, TN7, TN10 and TN11 are its siblings, with [TJ3](TJ3-a-node-behind-the-funding.md).

**Cause.** Any rival counted as a cancellation, and nobody asked what it paid once the payment was given up.

**Fix.** Listing, speeding up and giving up all go by [the one verdict](../keelchain-keys.md#one-verdict), and so act on the version that Keelchain has. The TypeScript test was seen to fail without it.

The case that first showed it passes.

**Cost.** Each look at a keyed payment that Keelchain lacks also searches for its marker, which takes a scan and a few more calls.
