# TP6: After a displaced try, every payment with an id fails until `status` is run

Component: wallet
Status: fixed
Tests: none of its own, since the code is gone

An independent test of the cure that was tried for [U27](U27-a-payee-paid-twice.md) found it.

**Cause.** The cure needed every coin, and the displaced try kept some set aside.

**Fix.** That cure was undone. No release had it.

The case that first showed it passes.

**Cost.** U27 is open again.
