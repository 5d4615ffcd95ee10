# UA1: After a repeated call, a payment that was given up lands with no warning

Component: TypeScript client
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

An independent test of [TX6](TX6-a-cancelled-try-is-said-to-have-landed.md)'s fix repeated a keyed Keelchain payment in TypeScript, and gave it up while it waited. The cancellation was lost, and another copy's version was mined.
The next payment to that payee threw no `MayHaveLandedError`, so it was paid twice. It showed 3 times of 3, and the earlier client warned.

TX6's fix caused it. The repeat noted that the payer knew the payment to be made, and `giveUp` kept that note while it cancelled that very try.

Giving up a try that Keelchain still has now clears the note, at no cost. The same test proposed that cure, and ran its own case, TX5's and TX6's with it. Ours was seen to fail.
