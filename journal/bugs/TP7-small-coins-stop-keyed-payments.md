# TP7: A stranger's small coins stop a wallet's keyed payments

Component: wallet
Status: fixed
Tests: none of its own, since the code is gone

An independent test of the cure that was tried for [U27](U27-a-payee-paid-twice.md) found it. 7,000 outputs of dust made a relay refuse its own answer, and at 30 times normal fees, gifts of 10,000 units made a payment unaffordable.

**Cause.** The cure read five blocks' activity in one call, and spent every coin over a fixed floor.

**Fix.** That cure was undone. No release had it.

The case that first showed it passes.

**Cost.** U27 is open again.
