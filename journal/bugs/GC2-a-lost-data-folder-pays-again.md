# GC2: After a lost data folder, an interrupted `operator send` that is run again pays again

Component: Operator
Status: a limit
Tests: none

A review noted that `ferryd operator send` keeps its note of an unreported payment in the data folder. This was confirmed by reading, and holds for `operator withdraw` and `lender send` too.

These commands take no name for a payment. With no note, a repeat of an interrupted run looks the same on both ledgers as next month's equal payment, so no rule can tell them apart. It is [U27's kind](../keelchain-keys.md#taking-the-keys-off).

Refusing while an equal payment is unburied was weighed. It would cover only the first hour after the loss, and no payment that nodes have dropped. The payee is usually the member's own wallet. The manual now says that the promise needs the same data folder.

The ceremony's payments were read for the same fault. `found` and `top-up` save their transaction in the deed before they send it, and only ever send that one again.
