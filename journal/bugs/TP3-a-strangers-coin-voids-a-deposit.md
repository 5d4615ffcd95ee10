# TP3: A stranger's small coin voids a keyed fast deposit, and freezes the wallet

Component: TypeScript client
Status: fixed
Tests: `an advanced deposit that has lost a coin for good frees its others in the end`

An independent test of the cure that was tried for [U27](U27-a-payee-paid-twice.md) found it. A reorg of 2 took back a gift of 10,000 units, so the lender was never repaid and 103 coins were set aside for good.

**Cause.** A keyed payment spent every mined coin. And an advanced deposit kept its coins for as long as Quay kept its row.

**Fix.** That cure was undone. No release had it. The second cause was older: an advanced deposit that still lacks a coin after `refund_blocks` can now be cancelled. Only TypeScript has a test of that, which was written with the fix.

The case that first showed it passes.

**Cost.** A lender is not repaid if the missing coin returns after its depositor has cancelled.
