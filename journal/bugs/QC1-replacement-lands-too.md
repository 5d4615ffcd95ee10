# QC1: A payment and its replacement both land

Component: rules
Status: fixed
Tests: `a_full_account_keeps_a_nonce_spent_while_a_rival_can_land`

## How it showed

An independent test landed a payment, and sent a replacement with the same nonce and a later expiry, which was called final. It then made 8,500 payments with random nonces. The replacement landed, and the payee had 2 coins for 1.

## Cause

A full account forgot a nonce once the request that had landed expired. The design had considered only a replacement that expires first.

## Fix

[The nonce is kept in another table](../spilled-nonces.md), which also has the cost. The test failed before the fix, and the first case passes after it.
