# U17: A replaced key takes refunds

Component: Wallet service
Status: fixed
Tests: `a_hot_key_is_the_refund_key_of_no_address`, `customers_move_off_a_replaced_hot_key_and_their_old_addresses_are_still_credited`, `an_address_keeps_its_refund_key_when_its_owner_is_replaced`, `a_stolen_hot_key_cant_spend_the_fee_for_its_own_rotation`

## How it showed

A review found two things admitted in [the design of policies](../policies.md). A stolen hot key could empty its account, so that the owners' rotation couldn't pay its fee. And a replaced key can still refund timed-out deposits.

## Fix

A hot key must now leave what its owners pay to replace a key. The test was seen to fail with `FeeUnpayable`.

A free rotation was weighed. But its fee is signed hours ahead, offline, and history and the audit take a request's fee as paid.

## Cost

A hot key can't spend the last few least fees of its account. The owners can.

## What no fix can reach

The refund key is in the address's script, where Quay has no say, and a Refund is promised to need nobody else. We see no fix that keeps that promise.
It takes a deposit that goes unswept for two days. Customers' addresses avoid it by taking their refund keys from a cold wallet.

A second reader tried three ways round. A script can't fix where a Refund goes, and a pre-signed one needs the outpoint before the payment. A leaf for the owners moves the problem to the day when an owner is replaced. And a leaf that Quay can block is no Refund.

The same reader followed a lead that the reserve may not pay for a larger policy. It doesn't, and needn't: `rotate` puts one key in another's place, which keeps the size, and the thief can take nothing that is paid in after that.

That leaves an address that was given out before its key was replaced, which is in the [limits](../../docs/limits.md).

## No new address has such a key

An independent test showed that the service went on giving new customers addresses that a replaced hot key could refund. Its default descriptor was its first wallet's, and it refused any other.

- A wallet whose key is not an owner's shows no deposit address, unless an outside signer has its refund key.
- The service records which key's words a descriptor came from, and checks the policy before each address. It takes a new descriptor, and goes on crediting the addresses of earlier ones.
- Earlier databases don't say whose their descriptor is. If the account has a policy and the descriptor isn't the running wallet's, its owner must name one once.

Putting the descriptor in the account's policy was weighed. It needs a new row and an owners' ceremony, and a policy could still name a hot wallet's.
