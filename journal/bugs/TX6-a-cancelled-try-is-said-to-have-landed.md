# TX6: After `giveUp`, every payment says that the cancelled try has landed

Component: TypeScript client
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test handled [TT1](TT1-send-again-leaves-a-try-alive.md)'s case as the guide says: `sendAgain` threw, and `giveUp` cancelled the try. Each later payment then threw a `MayHaveLandedError` until it was dismissed, and named a txid that could never be mined. It showed 2 times of 2.

**Cause.** TypeScript took every `giveUp` to mean that the payer thinks the payee unpaid. So it warned of the other copy's payment, which the payer had just been told of, and under the wrong txid.

**Fix.** The try's record notes when a repeated call or `sendAgain` has told the payer that it is made. Then there is no warning. The note goes if a look finds that Keelchain has lost that payment.

The warning stays for a payer that calls `giveUp` without having been told, since it may be about to pay anew. It now names the transaction that landed.

Both tests were seen to fail, the first also with only the note's check taken out. The first case's script passes on real processes. An independent test then found that it had caused [UA1](UA1-a-repeat-silences-the-warning.md).

**Cost.** One optional field in the client's storage.
