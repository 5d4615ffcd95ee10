# N770: A deposit that a stranger can take back is shown as the wallet's

Component: TypeScript client
Status: fixed
Tests: "a deposit that a stranger can take back is not shown as the wallet's"

## How it showed

A cheat opened an address with a victim's account and its own refund key, and paid it. Both wallets listed the deposit as the victim's. Once it had timed out they would have said
that the victim could take it back, so it could pass for a payment, which the cheat would then refund. It was never released.

## Cause

Wallets list deposits by account. Until [anyone could open an address](../watch-only.md), only the account's own key could put one in that list.

## Fix

A wallet lists a deposit with another refund key only once it is minted or advanced. The API gives each deposit's `refund_key`, and the client checks that against its proof.
