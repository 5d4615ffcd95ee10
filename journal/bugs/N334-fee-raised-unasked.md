# N334: A rerun or a waiting `deposit` raises its fee without asking

Component: wallet
Status: fixed
Tests: `no_high_fee_is_signed_without_a_yes`

## How it showed

By reading. A deposit that was reviewed at 1,540 units could be signed again at 154,000 on its node's word, and a Refund was signed at up to 100 times the normal fee with no review.

## Cause

Only a payment's first version passed the review.

## Fix

Every later version is signed in one place, which asks first. A Refund asks if it costs over ten times the normal fee. What a rival in the mempool pays is the node's word too, so it can't take a replacement past the cap.
