# U27: A payee is paid twice by a mended amount, at a second address, or when a coin returns

Status: open
Tests: `one that could stand for either of two rejected payments waits until they expire`, `a payment that was given up can't be mined beside one to its payee's second address`, `expected to fail: a payment from an undone coin is not mined beside its successor`

## How it showed

[N66](N66-one-payee-two-payments.md) and [the design of payments](../typescript-payments.md) admitted these, and a review of known issues listed them.

## Cause

The wallet guesses from the payee which earlier payment a new one replaces, and needs a coin to make them conflict.

## What was tried

Two cases are fixed, and their tests were seen to fail. A payment that could stand for several rejected ones is itself rejected until they expire. After `giveUp`, a payment to any address must conflict with the old one, and is refused once if that has landed.

The same rule for a Keelchain payment that merely had no answer was dropped on paper: each lost answer would make the next payee's payment fail with `MayHaveLandedError`. So that one is guarded only at its own address.
If a payment's only coin was a stranger's and a reorg undid it, nothing can conflict with it. The wallet refuses once and says so. Spending only buried coins would close that, at an hour's wait on every coin received, and was not built.

## Cost

Up to two minutes' wait after several rejections. Payments to others descend from a cancellation, so they are dropped, and reported, if the old payment wins.
