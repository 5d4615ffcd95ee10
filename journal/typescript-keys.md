# Keys for the TypeScript client's payments

**The problem.** The client decided from its own storage whether a payment had been made. That fails if the storage is lost, old or shared badly, and even a perfect one can't know whether its caller heard: [CN7](bugs/CN7-killed-as-it-forgets.md), [PR2](bugs/PR2-paused-payer-loses-its-lock.md), [U26](bugs/U26-no-storage-pays-twice.md).

**The decision.** `send` and `withdraw` take a key, which Quay pays once. The client reads the key's row, signs only if there is none, and reads it again after any "no". It stores nothing.

| option | result |
| --- | --- |
| Keep each outcome in storage under an id | A restored or second storage pays again. Not built. |
| Keep each confirmed request until it is dismissed | No existing program dismisses, so each would stop at its second payment to a payee. Not built. |
| Require a key | It breaks every program, and a person at the web wallet has none to give. Not built. |
| **An optional key on Quay** | Chosen. It costs one more least fee, and a read before the request. |

A payment with a key still looks at the storage for one thing. A program that takes up keys may have left a payment without one unanswered or rejected, so that payee waits until the old one has an ending.

The fate of one request says nothing of its key. An expired request may have a twin that paid, so every final error is checked against the row.
