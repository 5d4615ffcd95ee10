# U27: A payee is paid twice by a mended amount, at a second address, or when a coin returns

Component: TypeScript client
Status: fixed
Tests: `one that could stand for either of two rejected payments waits until they expire`, `a payment that was given up can't be mined beside one to its payee's second address`, `nothing is paid on Keelchain under a key`, `nothing_is_paid_on_keelchain_under_a_new_id`, and the rest of `markers.rs` and `markers.test.ts`

## How it showed

[N66](N66-one-payee-two-payments.md) and [the design of payments](../typescript-payments.md) admitted these, and a review of known issues listed them.

## Cause

The wallet guesses from the payee which earlier payment a new one replaces, and needs a coin to make them conflict.

## What was tried

Two cases are fixed, and their tests were seen to fail. A payment that could stand for several rejected ones is itself rejected until they expire. After `giveUp`, a payment to any address must conflict with the old one, and is refused once if that has landed.

The same rule for a Keelchain payment that merely had no answer was dropped on paper: each lost answer would make the next payee's payment fail with `MayHaveLandedError`. So that one is guarded only at its own address.
If a payment's only coin was a stranger's and a reorg undid it, nothing can conflict with it. The wallet refuses once and says so. Spending only buried coins would close that, at an hour's wait on every coin received, and was not built.

In release 2212981f a payment with [a key](../keelchain-keys.md) also spent the wallet's oldest coin, so a reorg of a newer one no longer left it exposed. Its test failed before that.

## A whole cure, built and undone

A copy with no record sees the same Keelchain whether or not a dropped try exists, so every first try must be safe beforehand. We built that in both wallets, and the tests that showed two tries being mined then passed.
A keyed payment spent all of the wallet's coins. It waited until one of them was buried or was change from one that is, until the wallet's last payment was mined, and until one that left no change was buried. [The design](../keelchain-keys.md#conflicting-with-a-try-that-nobody-shows) has the argument.

Within half an hour an independent test on real processes had five new faults from it, most in plain use:

| | |
| --- | --- |
| [TP3](TP3-a-strangers-coin-voids-a-deposit.md) | A stranger's gift could void a deposit, and freeze the wallet. |
| [TP4](TP4-an-address-from-before-the-wait.md) | A deposit paid an address from before its wait. |
| [TP5](TP5-a-key-whose-parent-is-replaced.md) | A reorg of 1 and a faster parent left a key that could never be paid. |
| [TP6](TP6-a-displaced-try-holds-every-id.md) | One displaced try stopped every other. |
| [TP7](TP7-small-coins-stop-keyed-payments.md) | Dust stopped all keyed payments. |

TP3 and TP4 were mended, by leaving others' unburied coins alone and asking for the address again. TP5 comes of spending unburied change, and TP7 of having to see recent payments that left none. The proof needs both, so the cure was undone.

**The wrong guess** was that chaining payments costs nothing, since a wallet with one coin chains them already. That wallet does so seldom and by itself. The cure made every wallet do it at every payment, between copies that don't know each other's.

## With no key

We had every TypeScript payment spend the oldest coin, as keyed ones do. A wallet with an older coin could then cancel a payment whose newer coin was undone, and its payee was paid once. One with only the undone coin still paid twice.
But a payment then took two coins, so a second one in the same block failed for want of any, and four existing tests failed. That is plain use, so it was undone. The wallet refuses once in this case, and pays again only on its user's word.

## Fix

A keyed payment could be mined beside its second try if every record of it was lost, Keelchain had dropped it, and the wallet's oldest free coin was another by then.
No wallet without a record can know of a dropped try, so [`pay` and `deposit` no longer take a key](../keelchain-keys.md#taking-the-keys-off). Both wallets refuse one before anything is signed. A payment that must be made once is a keyed withdrawal.

One limit stays, as in any Bitcoin wallet. If a reorg has undone all of a payment's coins, nothing can conflict with that payment. The wallet refuses to pay that payee again, says why, and goes on only on its user's word.

## Cost

Up to two minutes' wait after several rejections. Payments to others descend from a cancellation, so they are dropped, and reported, if the old payment wins.
