# H2: With the veto on, a bribe to miners can still close a lot to an honest operator for good

Status: open
Tests: `with_the_veto_on_a_bribe_closes_no_lot_to_an_honest_operator`, `a_bribe_of_a_coin_a_block_closes_no_lot_to_the_honest_operator`

It is fixed with the veto off, which is the default. The first test shows what remains, and is expected to fail.

## How it showed

An independent review paid miners to take an honest Claim and leave out its Release until the Challenge landed. The operator could never claim that lot again.

## Cause

A graph holds one Claim for each operator, and a Claim dies to whoever censors its answer for long enough.

## Fix

An operator whose claim has ended without its lot [redeems](../redeem.md) that lot. A Redeem has no deadline, so a bribe delays it only for as long as it is paid.
The operator still loses the stake of the claim that was challenged.

## What remains

With the veto on there is no Redeem: see [H1](H1-left-out-of-lots.md#what-remains). Each honest operator's Claim can be used up in turn, and the lot then moves only if all of its signers agree.

## Cost

As for [H1](H1-left-out-of-lots.md#cost).

## Changed tests

`takes_its_lot_under_a_bribe_of` asked only that the lot's row be gone. It now also demands that the lot reached the operator's wallet on Keelchain.

## Review

An independent review moved the bribe to the Redeem, which a hundredth of a coin then held for good: see [N53](N53-bribed-redeem.md). [H1](H1-left-out-of-lots.md#review) has the rest.

`control_a_release_outbids_a_bribe_of_a_tenth_of_a_coin` had become weaker: a challenged claim and a Redeem would have passed it. It now also demands that no Redeem is asked for.
