# U27: A payee is paid twice by a mended amount, at a second address, or when a coin returns

Status: open
Tests: `one that could stand for either of two rejected payments waits until they expire`, `a payment that was given up can't be mined beside one to its payee's second address`, `a key whose coin was undone is not paid beside its successor`, `expected to fail: with no storage, a payment from an undone coin is not mined beside its successor`

## How it showed

[N66](N66-one-payee-two-payments.md) and [the design of payments](../typescript-payments.md) admitted these, and a review of known issues listed them.

## Cause

The wallet guesses from the payee which earlier payment a new one replaces, and needs a coin to make them conflict.

## What was tried

Two cases are fixed, and their tests were seen to fail. A payment that could stand for several rejected ones is itself rejected until they expire. After `giveUp`, a payment to any address must conflict with the old one, and is refused once if that has landed.

The same rule for a Keelchain payment that merely had no answer was dropped on paper: each lost answer would make the next payee's payment fail with `MayHaveLandedError`. So that one is guarded only at its own address.
If a payment's only coin was a stranger's and a reorg undid it, nothing can conflict with it. The wallet refuses once and says so. Spending only buried coins would close that, at an hour's wait on every coin received, and was not built.

A payment with [a key](../keelchain-keys.md) now also spends the wallet's oldest coin, so a reorg of a newer one leaves it exposed no longer. If all of its coins are undone, no dismissal lets that key be signed again. Its test failed before that.

## What is left open

A keyed payment can be mined beside its second try if three things hold: every record of it is lost, Keelchain has dropped it, and the wallet's oldest free coin is another by then. The command line shares this.
The second try then sees just what it would see had there been no first, so it can be safe only if every first try is made safe beforehand. The two ways to do that, a chain of payments or an hour's wait for each, are weighed in the design.

## Cost

Up to two minutes' wait after several rejections. Payments to others descend from a cancellation, so they are dropped, and reported, if the old payment wins.
