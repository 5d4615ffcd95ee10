# TX5: A try that had no answer is not listed as dropped, and its key pays twice

Component: TypeScript client
Status: fixed
Tests: `a marked payment is not sent beside another copy's payment of its key`

An independent test of the fix of [TT1](TT1-send-again-leaves-a-try-alive.md) lost the answer to a keyed Keelchain payment, and then the mempool. Another copy of the wallet paid that key from another coin.
The first program's repeat returned that payment, and its `dropped()` was empty. A node then passed the first try on, and the shop had two payments. It showed 3 times of 3.

**Cause.** TypeScript stores a try as not made until a node answers. That is safe while a repeat of the call will conflict with it, and no repeat signs anything once the key is used. TT1's fix left such a try as it was, and its tests all had answers.

**Fix.** Each look at Keelchain now decides it. A try is dropped if it can still be mined, something has used its key, and nobody has called `giveUp` for it.
The test's report proposed marking it when the call is repeated. That would have missed a key that paid another amount or was closed, and a program that only calls `dropped()`.

A sibling was found by reading: if the repeat returned another copy's payment and Keelchain then lost that, nothing was listed either. Now the try is.

Both tests were seen to fail. The first case's script passes on real processes. An independent test of this fix and TX6's found [UA1](UA1-a-repeat-silences-the-warning.md).

**Cost.** Other payments wait until the try is given up, even if no node ever took it. `dropped()` asks Keelchain whenever a keyed try is kept.
