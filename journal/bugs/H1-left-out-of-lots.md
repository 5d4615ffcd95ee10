# H1: With the veto on, a deposit could make lots that no honest operator can be repaid from

Component: operator
Status: fixed
Tests: `with_the_veto_on_a_large_deposit_closes_no_lot_to_the_honest_operators`, `such_a_deposit_needs_only_as_many_claimants_as_a_veto_takes_and_holds_up_no_other`, `an_outage_of_three_hours_lets_no_stranger_freeze_other_users_coins`, `a_deposit_just_after_the_honest_operator_rotates_makes_lots_that_it_can_claim`, `so_does_one_that_is_larger_than_it_can_stock_for`, `lots_that_were_made_without_the_honest_operator_repay_it`, `an_operator_that_does_not_heed_a_notice_is_left_out`

## How it showed

An independent review had a stranger deposit while the only honest operator was short of stake outputs: it was away for 19 blocks, had just rotated its key,
or couldn't afford enough. The stranger then withdrew from the good lots. The other users were left with lots that only idle cheats could claim, and were never paid.

## Cause

An operator could be repaid from a lot only by a Claim, and that needs a stake output which is named when the lot is made. Quay can't wait for an operator for ever,
so it made lots without it.

## Fix

[The Redeem](../redeem.md): an operator of the lot's roster that has no Claim spends the lot together with its receipts, under the seal. No deposit waits longer than before.

- `redeems::` in the `bridge` and `operator` tests play the attacks on it.
- Each simulated run, and each game of the search that isn't forked, now ends by checking that no free lot is closed to the honest operators, if the veto is off.
- From game 1,000 on, the search has games in which lots must be redeemed, forked ones too.
- `scripts/bugs/` has `never-redeem`, `redeem-without-credit` and `sign-any-redeem`. Each was planted, and its test failed.
- `scenarios/check/left-out.toml` plays the outage on real processes. In each of two runs all 83 withdrawals were paid within the limit, and 15 lots were redeemed.
  The second checker passed the first run's record, and the audit agreed with the operator's books in the second.
- Games 1,300 to 3,299 were clean, with about 1,000 Redeems mined. So were seeds 3,000,000 to 3,000,499, but none of those had a Redeem: drawn seeds seldom leave a lot unmigrated.

## With the veto on

A lot then has no Redeem path, since nobody could veto a Redeem. Quay made a lot as soon as one signer had stake outputs, so with the veto at 2 one cheat could be the only claimant of 48 lots.

It now makes no lot until as many operators have stake outputs for it as a veto takes, or as sign it if that is fewer ([TQ2](TQ2-a-veto-by-most-stops-deposits.md)). Closing a lot to every honest operator then takes k cheats, who could [veto every claim](K56-one-cheat-vetoes-all.md) anyway. So at k = 1 nothing changes.
A suspended operator counts as a claimant. So the older rule, that one signer must be a claimant, is gone, and with it the early end of a claimant's suspension.

The first two tests were seen to fail without it, and `scripts/bugs/one-claimant-is-enough.patch` plants it. Those are in memory. With the rule, `scenarios/check/veto-two.toml` passed once, and so did 135 simulated seeds that have a veto of 2.

It costs a deposit that fewer than k operators can afford stake outputs for: that waits, and is refunded. Lots that were made before keep their claimants until they migrate.

| option | why not |
| --- | --- |
| All but k - 1 operators must have stake outputs | At k = 1 one poor operator would stop deposits, to guard against cheats who can freeze the vault already. |
| A path for the seal and all but k - 1 operators | It changes every lot's script, and operators would have to gather each other's signatures. Only [H2](H2-challenged-claim.md) and [N78](N78-no-unsweep-under-other-settings.md) still need it. |

## What remains

Quay approves no Redeem while an operator has an unused Claim, and doesn't watch stake outputs. So an operator that spent its own stake output another way couldn't be repaid from that lot. The simulation's closing check looks for this, and has found no case.

An operator that joined after a lot was made is in none of its scripts, whatever the setting. Any path that it could use, the seal could use alone.

## Cost

Every lot's script changes, so a bridge must be founded anew. Quay has one more table and one more request. Nine sequencers and an operator, who could already rob the vault, no longer have to wait for a Take.
An operator's key that has rotated now also stays for lots that it could only redeem.

## Changed tests

- `closed_to`, in `left_out.rs`, counted the lots in which the operator had no stake output. Such lots are still made. It now has the whole vault withdrawn, and counts those of them that
  have not reached the operator's wallet on Keelchain. Its callers still demand none.
- `an_operator_that_does_not_heed_a_notice_is_left_out` keeps its assertion, and goes on to see both lots redeemed.
- `spend_by_the_covenant`, in `cluster_trust`, tweaked the covenant's key for an empty script tree. It now signs for the lot's real output.

## Review

An independent review read the Redeem against each row of the trust table, and found no way to steal, mint or be repaid twice. These held, by reading alone:

- No Merge, Cash, Release or Payout can have a Redeem's txid, so the two sides of a fork can't settle one transaction in two ways.
- Credit leaves a receipt only when its spend is buried, so no exit or ejection frees what a signed Redeem spends.
- The seal and the operator sign every input and output, and the operator signs only from its checked state, outside quarantine.
- No approved spend of a lot looks to an operator like a rogue Redeem.

It added `each_of_forty_operators_has_a_path_of_its_own`, which passed. Two things broke, and are fixed: [N52](N52-withheld-redeem.md) and [N53](N53-bribed-redeem.md).
It ran no Redeem under a replaced sequencer's seal. With `sealed_takes` off an operator doesn't stop at a Redeem that Quay never approved, but that takes a fork or a capture.

Of the changed tests, `closed_to` does see the coins reach the wallet. But `control_a_deposit_12_blocks_after_a_rotation` had become weaker, since a Redeem could pass it. It again demands a Claim on every lot.
The other changes are as strict as before.
