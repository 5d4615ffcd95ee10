# TP8: A key that TypeScript has closed is paid afterwards

Component: TypeScript client
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test of the cure that was tried for [U27](U27-a-payee-paid-twice.md) found it. Another copy's dropped try was mined beside the closing.

**Cause.** With that cure, a closing from other coins took the largest.

**Fix.** That cure was undone. No release had it. A closing spends the oldest coin again, as a try does. The test was written afterwards.

The case that first showed it passes.

**Cost.** U27 is open again.
