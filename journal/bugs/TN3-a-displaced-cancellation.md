# TN3: An id whose cancellation was dropped and displaced is called closed

Component: wallet
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test on real processes found it. The wallet advised another id, and the old one paid too.

**Cause.** The wallet went by the cancellation that it had signed, and not by what was buried.

**Fix.** In [the one verdict](../keelchain-keys.md#one-verdict) only a marker closes a key. The command line says to use the same id. TypeScript stays at `giving_up`, and lists the cancellation as dropped. The TypeScript test was seen to fail without it.

The case that first showed it takes another id whatever it is told. A copy that does so only if it is told that the first is closed passes.

**Cost.** In TypeScript such a payment holds up the next until it is given up again, for a second cancellation's fee.
