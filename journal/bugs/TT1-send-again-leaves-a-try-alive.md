# TT1: `sendAgain` forgets a dropped try that can still be mined

Status: open
Tests: none

An independent test dropped a keyed Keelchain payment, and had another copy of the wallet pay that key from other coins, as [U27](U27-a-payee-paid-twice.md) allows. TypeScript's `sendAgain` then succeeded, and took the first try off `dropped()` without cancelling it.
When a node offered that try again, the payee was paid twice. If it is never mined, `sent()` stays at `mined` and never reaches `buried`. It showed 2 times of 2, and its control passed.

The command line handles the same case rightly. No fix has been tried.
