# TP5: A key whose try lost its parent can be neither paid nor closed

Component: TypeScript client
Status: fixed
Tests: none of its own, since the code is gone

An independent test of the cure that was tried for [U27](U27-a-payee-paid-twice.md) found it. After a reorg of 1, another copy sped up the payment whose change it had spent.

**Cause.** Every keyed payment spent the last one's unburied change, and a wallet follows only the parents that it keeps.

**Fix.** That cure was undone. No release had it. A try whose oldest coin is undone for good is still stuck so, which is part of U27.

The case that first showed it passes.

**Cost.** U27 is open again.
