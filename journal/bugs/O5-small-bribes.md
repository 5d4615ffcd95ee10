# O5: A bribe that is laid on a Claim before it is sent, and that the operator's own node counts, holds up that claim

Status: open
Tests: `one_small_bribe_keeps_it_out_of_no_lot`, `one_small_bribe_against_a_merge_freezes_no_credit`, `one_bribe_each_against_a_branch_a_claim_and_a_take_keeps_no_lot_from_it`, `nor_does_one_that_is_laid_on_a_claim_before_it_is_sent`

## How it showed

An independent review paid the miner one fee's worth to leave out a payment for stake outputs, or a Merge. The operator sent the same transaction for ever.

## Cause

Those were replaced only when the going rate passed them. Branches, Claims and Takes did climb, but stopped at four times the going rate.

## Fix

One rule for all five, `Climb` in the operator's `fees.rs`. It counts the blocks that passed a transaction over while it paid the going rate, so waiting out a spike doesn't count, and nor does a mempool that the node lost.
From the third, each triples the rate, up to half of the transaction's limit. From there each adds the least step, so a bribe has to be paid anew for each txid.

## Cost

A briber can make an operator pay up to the limit: 0.09 coin for a payment, a Claim or a Take, and 0.025 coin for a Merge, a Cash or a Branch.
Whoever bribes more than that still holds the transaction up. A Claim's fee stops at its limit, since each step needs one of Quay's approvals.
A restart forgets the climb, which then starts again.

## What failed

A first limit of a full stake broke the simulation's bound on an honest fee (seed 135), and let a small lot's Take climb past the lot's value (the search's game 754).

Payments and Merges, as reported, are fixed. A Claim climbs only while it shows in the mempool. Letting it climb regardless was tried, and made an operator overpay whenever its Release had merely lacked a seal
(`no_claim_is_sent_without_its_sealed_release`). So a bribe of over four times the fee, which has the operator's own node refuse the Claim, still holds it up.
The cure is to tell the operator's decisions that Keelchain refused a sealed Release (not tried).

## Review

An independent review read the climb, and found no way past the stated limits. While a bribe holds up a payment, the operator starts no other, so its announcements and migration fees wait too.
