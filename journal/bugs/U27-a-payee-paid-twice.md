# U27: A payee is paid twice by a mended amount, at a second address, or when a coin returns

Status: fixed
Tests: `one that could stand for either of two rejected payments waits until they expire`, `a payment that was given up can't be mined beside one to its payee's second address`, `a key's two tries exclude each other, in whatever order a reorg leaves the coins`, `a key waits for each payment and coin that a reorg could take from under it`, `two_copies_that_cross_call_no_paid_id_closed_and_no_open_one_cancelled`, `a_try_waits_unless_it_descends_from_a_buried_coin_and_from_each_unburied_payment`

## How it showed

[N66](N66-one-payee-two-payments.md) and [the design of payments](../typescript-payments.md) admitted these, and a review of known issues listed them. The last case to stay open was a keyed Keelchain payment that was dropped, and tried again by a copy with no record, after a reorg or another payment had changed the wallet's oldest coin.

## Cause

The wallet guesses from the payee which earlier payment a new one replaces, and needs a coin to make them conflict.

## Fix

A payment that could stand for several rejected ones is itself rejected until they expire. After `giveUp`, a payment to any address must conflict with the old one, and is refused once if that has landed.

A payment with a key spends all of the wallet's coins, and waits until one of them is buried or is change from one that is. [The design](../keelchain-keys.md#conflicting-with-a-try-that-nobody-shows) has the argument, and the options that failed.
The TypeScript tests were seen to fail without it. The Rust ones were written with it.

We first meant to leave this open, since the waits fall on every user and the fault needs three mishaps. But no cure keeps both, and coins come before availability.

## What a key alone can do

With no key, nothing says that a second payment is meant as the first. If a reorg has undone all of a payment's coins, the wallet refuses that payee once, and says that the first can still be mined. Whoever goes on has ordered two payments.
The same rule for a Keelchain payment that merely had no answer, at any address, was dropped on paper: each lost answer would make the next payee's payment fail.

## Cost

Up to two minutes' wait after several rejections. Payments to others descend from a cancellation, so they are dropped, and reported, if the old payment wins. A wallet makes one keyed payment in each Keelchain block, and its first waits an hour.
