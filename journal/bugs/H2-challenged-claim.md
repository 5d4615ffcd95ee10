# H2: With the veto on, a bribe to miners can still close a lot to an honest operator for good

Component: operator
Status: open
Tests: `with_the_veto_on_a_bribe_closes_no_lot_to_an_honest_operator` (expected to fail), `with_the_veto_on_a_lot_migrates_once_it_has_fewer_claims_left_than_a_veto_takes`, `a_bribe_of_a_coin_a_block_closes_no_lot_to_the_honest_operator`

It is fixed with the veto off, which is the default. The first test shows what remains, and is expected to fail.

## How it showed

An independent review paid miners to take an honest Claim and leave out its Release until the Challenge landed. The operator could never claim that lot again.

## Cause

A graph holds one Claim for each operator, and a Claim dies to whoever censors its answer for long enough.

## Fix

An operator whose claim has ended without its lot [redeems](../redeem.md) that lot. A Redeem has no deadline, so a bribe delays it only for as long as it is paid.
The operator still loses the stake of the claim that was challenged.

## With the veto on

There is no Redeem, so each operator's Claim can be used up in turn. We had written that the lot then moves if all of its signers agree. It didn't: Quay never ordered that migration, so bribes alone froze a lot for good, with every operator honest.
A lot is now due a migration once fewer than k sitting operators have an unused Claim on it. The second test was seen to fail without that. It costs a migration's fee.

## What remains

One signer can refuse that migration. At k = 1 that cheat can [freeze the vault](K56-one-cheat-vetoes-all.md) anyway. At larger k, one cheat and a bribe against each honest operator's Claim still freeze a lot.
The cure is a path for the seal and all but k - 1 operators, which changes every lot's script, and **has not been tried**.
In the first test three of four operators do nothing, which that path would not cure either: a way out that fewer operators can use is one by which a captured Quay can rob.

## Cost

As for [H1](H1-left-out-of-lots.md#cost).

## Changed tests

`takes_its_lot_under_a_bribe_of` asked only that the lot's row be gone. It now also demands that the lot reached the operator's wallet on Keelchain.

## Review

An independent review moved the bribe to the Redeem, which a hundredth of a coin then held for good: see [N53](N53-bribed-redeem.md). [H1](H1-left-out-of-lots.md#review) has the rest.

`control_a_release_outbids_a_bribe_of_a_tenth_of_a_coin` had become weaker: a challenged claim and a Redeem would have passed it. It now also demands that no Redeem is asked for.
