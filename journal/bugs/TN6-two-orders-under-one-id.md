# TN6: Two commands under one id leave the wrong order in the file

Component: wallet
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test on real processes found it. `deposit 2 --id x` was then called paid, though one coin was.

**Cause.** Since [TJ7](TJ7-a-refused-order-keeps-its-id.md) an id is free until something is signed, and a command lets go of the file while it waits.

**Fix.** A command ties its id again each time that it takes the file back. The test was written with the fix, and without it fails only if the two commands overlap.

The case that first showed it passes.

**Cost.** One more save of the file.
