# TP1: After a reorg, `bump` signs a keyed payment from fewer coins

Component: wallet
Status: fixed
Tests: `a_marked_payment_is_not_signed_again_from_fewer_coins`

An independent test of the cure that was tried for [U27](U27-a-payee-paid-twice.md) found it. The new version and another copy's try were both mined.

**Cause.** A replacement spent whichever of its coins still existed, and so could lack the one that every try shares.

**Fix.** A keyed payment that lacks a coin gets no new version but a cancellation, as in TypeScript. The test was written with the fix. The first try itself is still as exposed as U27 says.

The case that first showed it passes.

**Cost.** If the missing coin never returns, the payment must be cancelled, and made under another id.
