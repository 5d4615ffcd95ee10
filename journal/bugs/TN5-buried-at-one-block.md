# TN5: After a reorg, `sent()` calls a payment that is 1 deep buried

Component: TypeScript client
Status: fixed
Tests: `a payment is not called buried until it is, wherever a reorg has moved it`

An independent test on real processes found it. Another reorg then lost it, and it stayed `buried`.

**Cause.** Depth was counted from the first look that saw it mined.

**Fix.** That height only says when to ask. The node's count of confirmations decides, for one more call. The TypeScript test was seen to fail without it.

The case that first showed it passes.

**Cost.** One more call as each payment ends.
