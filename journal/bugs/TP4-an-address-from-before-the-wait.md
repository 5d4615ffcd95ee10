# TP4: A keyed deposit pays the address that it took before its wait

Component: wallet
Status: fixed
Tests: none of its own, since the code is gone

An independent test of the cure that was tried for [U27](U27-a-payee-paid-twice.md) found it. An operator joined during the wait, and the address lacked its key.

**Cause.** The cure's wait came between asking for the address and signing.

**Fix.** That cure was undone. No release had it.

The case that first showed it still reports the old address. With no wait its deposits are made before the operator joins, when that address is the right one, so it no longer tests anything.

**Cost.** U27 is open again.
