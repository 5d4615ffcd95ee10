# N60: A stream of least deposits can keep a small deposit to an old address waiting until its timeout

Component: operator
Status: fixed
Tests: `n60_nor_a_small_deposit_there`, `n60_nor_if_the_bait_also_goes_to_the_users_own_roster`, `n60_nor_a_users_coin_at_an_old_address_that_can_be_swept`, `m1_a_stream_of_them_holds_up_no_deposit_to_a_present_address`

## How it showed

In a review of the fix of [M1](M1-old-addresses-hold-the-window.md), a stranger paid 0.001 coin in every block to an address that can't be sealed.
A user's 50 coins, at an address from just before an operator joined, were minted after 292 blocks instead of 6.

## Cause

The user's deposit shares its first plan with the stranger's, so that plan fails. It must then give way, and the shared half of the window
goes to the oldest pools first. All of the stranger's earlier ones come before it.

## Fix

A pool's value excuses its first failed plans from that share: one for each 0.25 coin, and six at most. Three are needed before a pool is split by roster.
It still pauses. A deposit of 1 coin is now minted in 6 blocks, whether the stranger pays 0.001 coin a block or 2.

## Cost

An attacker's coins buy plans at the same rate, which is no cheaper in coins than full Sweeps of least deposits are, but takes fewer outputs.
With 78 rosters that can't be sealed and the window at its floor, 1.5 coins under each would hold up other deposits for some 12 blocks (derived).

## What was tried

Excusing every pool's first three plans, together with [K23](K23-deposit-delayed.md)'s attempt. The small deposit was then minted in time, and M1's tests still passed.
But in `nor_do_pools_of_old_addresses_that_give_way` the pools split from 39 least deposits no longer gave way, so 0.039 coin buys that many places in the window. It was undone.

Serving the shared half by value only sets the stranger another price. Pooling a failing roster's deposits apart fails against a second such roster, whose pools wait too long to be seen to fail (both reasoned).

## Review

An independent review read the partial fix, and ran nothing. **With cheating coordinators a deposit needs 1.5 coins, not 0.75** (reasoned).

A deposit of 0.75 coin has three excuses, and the plans that it shares with the stranger use them all. If a cheating coordinator then stores its fourth plan and doesn't send the Sweep, it gives way behind the stream as before.
Each further 0.25 coin survives one more such plan. No test has one fail after the split.

Even six excuses can run out. A pool is split only after a plan that offered twice the going rate, so fees that keep rising keep it with the stranger's deposit for longer (reasoned).

The attack under Cost can be repeated with fresh coins, and its coins are refunded.

## The second fix

Quay now works out whose deposits are at fault. A roster whose own Sweeps keep failing [pools apart, and has its own share of the window](../failing-rosters.md).
The deposit of 0.1 coin never shares a plan with the bait, and is minted in 6 blocks, where it took 292.
