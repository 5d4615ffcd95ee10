# O5: A bribe that is laid on a Claim before it is sent, and that the operator's own node counts, holds up that claim

Component: operator
Status: fixed
Tests: `one_small_bribe_keeps_it_out_of_no_lot`, `one_small_bribe_against_a_merge_freezes_no_credit`, `one_bribe_each_against_a_branch_a_claim_and_a_take_keeps_no_lot_from_it`, `nor_does_one_that_is_laid_on_a_claim_before_it_is_sent`

## How it showed

The first reviews paid the miner one fee's worth to leave out a payment for stake outputs, or a Merge. The operator sent the same transaction for ever.
A developer, while fixing that, found that a bribe which is laid on a Claim beforehand still held it up.

## Cause

Those were replaced only when the going rate passed them. Branches, Claims and Takes did climb, but stopped at four times the going rate.

## Fix

One rule for all five, `Climb` in the operator's `fees.rs`. It counts the blocks that passed a transaction over while it paid the going rate, so waiting out a spike doesn't count, and nor does a mempool that the node lost.
From the third, each triples the rate, up to half of the transaction's limit. From there each adds the least step, so a bribe has to be paid anew for each txid.

A bribe can have the operator's own node refuse a Claim, which then never shows in the mempool. So a block counts against a Claim if its Release was seen there, or was sealed and sent.

## Cost

A briber can make an operator pay up to the limit: 0.09 coin for a payment, a Claim or a Take, and 0.025 coin for a Merge, a Cash or a Branch.
Whoever bribes more than that still holds the transaction up. A Claim's fee stops at its limit, since each step needs one of Quay's approvals.
A sealed Release that Keelchain refuses for any other reason climbs to the same limit.
A restart forgets the climb, which then starts again.

## What failed

A first limit of a full stake broke the simulation's bound on an honest fee (seed 135), and let a small lot's Take climb past the lot's value (the search's game 754).

Letting a Claim climb whether or not its Release had a seal made an operator overpay after sequencers had withheld one (`no_claim_is_sent_without_its_sealed_release`).

## Review

An independent review read the climb before it counted refused Claims, and found no way past the stated limits. While a bribe holds up a payment, the operator starts no other, so its announcements and migration fees wait too.

An independent tester only read the change, and found no way past the stated limit on a Claim's fee. Its test lost only its mark as an expected failure.
