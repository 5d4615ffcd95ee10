# TW5: Raising the funding's fee kills the deed, and a new one pays again

Component: founding and recovery
Status: fixed
Tests: `a_funding_whose_fee_is_raised_still_founds_the_bridge`

An independent test raised fees while `ceremony found` waited, and ran `ferry wallet bump`, which the manual advises for a stuck payment. The replacement was mined, and `found` ended with "Keelchain won't take the funding".
A new deed paid the 28 coins again. It showed 3 times of 3, and its control passed. A `top-up` failed the same way once.

## Cause

The deed holds the signed funding, and the ceremony knew it only by its txid. The wallet adopts any waiting transaction that spends only its own coins.

## Fix

The funding and each top-up are now found by what spends their coins. A spender that pays the same is another version, and takes the first one's place in the deed. `accept` refuses a deed from before the replacement, and says what to do.
We first had it follow too, but the whole suite showed that it then took a deed whose funding had been tampered with.

We thought of marking the payment so that `bump` refuses it. But the organiser would then have no way to raise its fee, and any other wallet program could still replace it.

The test was seen to fail. It covers the funding. An independent test then bumped a top-up, which was paid once, and found [TY2](TY2-found-overwrites-a-top-up.md), [TY3](TY3-later-steps-accept-a-dead-funding.md) and [TY6](TY6-accept-needs-the-spender-index.md).

## Cost

None in calls or fees. `bump` still needs some bridge's `network.json`, so a first founder can only wait for fees to fall.
