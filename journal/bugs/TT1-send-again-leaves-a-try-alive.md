# TT1: `sendAgain` forgets a dropped try that can still be mined

Component: TypeScript client
Status: fixed
Tests: `a marked payment is not sent beside another copy's payment of its key`

An independent test dropped a keyed Keelchain payment, and had another copy of the wallet pay that key from other coins, as [U27](U27-a-payee-paid-twice.md) allows. TypeScript's `sendAgain` then succeeded, and took the first try off `dropped()` without cancelling it.
When a node offered that try again, the payee was paid twice. It showed 2 times of 2, and its control passed.

**Cause.** On finding a key's payment, the wallet gave up all of its own tries. That is right only after it has signed one that conflicts with them. A repeated `pay` or `deposit` took the same path.

**Fix.** A try that can still be mined stays dropped, and `sendAgain` throws for it, as the command line's `bump` does. So does it if the key has paid another amount. A try whose place another has taken is dropped again if Keelchain loses that.

All three tests were seen to fail. The first case's script was not kept, so the first test rebuilds it on a node in memory. A later test of the fix found [TX5](TX5-an-unanswered-try-is-not-dropped.md) and [TX6](TX6-a-cancelled-try-is-said-to-have-landed.md).

**Cost.** One more look at Keelchain when a key is found paid. Other payments wait until the try is given up.
