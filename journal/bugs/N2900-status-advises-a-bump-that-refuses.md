# N2900: `status` advises a `bump` that refuses

Component: wallet
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test noted it as a lead. A reorg undid one of a keyed payment's coins, and `status` said to send it again with `bump`, which signs no keyed payment from fewer coins.

**Cause.** Every dropped payment had the same advice.

**Fix.** This one is told to `cancel`, or to `bump` once the coins are back. Its state is still `dropped`. The test was seen to fail. An independent test only read the fix.
