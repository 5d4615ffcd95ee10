# N282: The web wallet goes on inviting a payment that was made anew, if a reorg undid the stranger's coin that it had spent

Component: TypeScript client
Status: fixed
Tests: `a payment from a stranger's undone coin is not offered again once it is made anew`, `nor is the second of two equal ones`

In TypeScript the fix below has given way to [one rule](../typescript-payments.md), which also ends the cases that it left.

## How it showed

An independent tester found it in what [N269](N269-holes-in-three-wallet-fixes.md) left, in 2 runs of 2. Twenty blocks after the payee had been paid, `givenUp()` still listed the old payment.

## Cause

Nothing ever spends such a coin, and the wallet knows nothing of a stranger's parent.

## Fix

An equal payment takes one old one off that list: one that it excludes, if there is any. The first form of this marked only one that it didn't exclude, and a tester showed that the second of two equal payments then stayed. The notice no longer says that the two always exclude each other.

## Cost

If it is made anew for another amount, the notice stays. The record stays in storage either way.

## Review

An independent tester ran the TypeScript client against a real devnet; the web page was only read. The notice now goes once the payment is made anew, also if that one is dropped and made again, and it stays after a payment to somebody else.
One case is left, in 2 runs of 2: if two equal payments are given up together, the first from the wallet's own coin and the second from the undone one, and both are made anew, the second stays listed. By reading, the mark goes to the first, which was excluded already. No coin is lost.

That case is now fixed too, and the tester's script passes it.

## On the command line

Such a payment is shown as `undone`, and holds up any amount to that address. `cancel` ends the notice, once its user has accepted that nothing can conflict with it: `a_payment_from_a_strangers_undone_coin_is_made_anew_only_on_its_users_word`.
