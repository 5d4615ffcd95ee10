# K34: In an overload, forged requests use up the few places that are left

Component: sequencer and consensus
Status: fixed
Tests: `in_an_overload_a_forged_request_takes_no_honest_ones_place`, `nor_does_a_signed_one_that_is_not_pooled_though_one_that_is_does`

## How it showed

The first reviews reasoned it. In the test, an overloaded sequencer took an honest transfer, but turned it away if one forged request came just before.

## Cause

The few places that are open at any load were used up by asking, before a signature was checked. A signed request that the pool then refused, such as a rival for a nonce, used one up too.

## Fix

Asking uses up nothing. A place is charged for each request that enters the pool. The door decides before the signature checks, to save them, and again under the pool's lock, so that calls which overlap can't share one place.

## Cost

While a place is open, forged calls each cost their signature checks, as they do when there is no overload.

## Review

An independent tester only read the change, and found no way to use up a place without a pooled request whose fee is covered. The changed tests assert what they did.
