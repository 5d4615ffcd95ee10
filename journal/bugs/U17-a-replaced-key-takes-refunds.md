# U17: A replaced key takes refunds

Status: open
Tests: `a_replaced_key_cant_take_a_deposit_that_times_out` (expected to fail), `a_stolen_hot_key_cant_spend_the_fee_for_its_own_rotation`

## How it showed

A review found two things admitted in [the design of policies](../policies.md). A stolen hot key could empty its account, so that the owners' rotation couldn't pay its fee. And a replaced key can still refund timed-out deposits.

## Fix

A hot key must now leave what its owners pay to replace a key. The test was seen to fail with `FeeUnpayable`.

A free rotation was weighed. But its fee is signed hours ahead, offline, and history and the audit take a request's fee as paid.

## Cost

A hot key can't spend the last few least fees of its account. The owners can.

## What is left open

The refund key is in the address's script, where Quay has no say, and a Refund is promised to need nobody else. We see no fix that keeps that promise.
It takes a deposit that goes unswept for two days. Customers' addresses avoid it by taking their refund keys from a cold wallet.

A second reader tried three ways round. A script can't fix where a Refund goes, and a pre-signed one needs the outpoint before the payment. A leaf for the owners moves the problem to the day when an owner is replaced. And a leaf that Quay can block is no Refund.

The same reader followed a lead that the reserve may not pay for a larger policy. It doesn't, and needn't: `rotate` puts one key in another's place, which keeps the size, and the thief can take nothing that is paid in after that.

A second review found that the argument stands for a replaced owner, but that a cure for a hot key remains untried. So it stays open.

## Where it stands

We see no fix for a replaced owner, and the one for a hot key has not been tried. It was read again on 2027-01-09, and no cure was built.
