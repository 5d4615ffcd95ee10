# N52: A cheat's withheld Redeem turns an honest operator's claim into a balance on Quay

Component: operator
Status: fixed
Tests: `a_redeem_that_is_slipped_in_before_its_release_costs_it_no_coins`, `nor_does_one_that_lies_in_wait_on_a_stuck_lot`, `a_lot_with_an_approved_redeem_is_open_to_redeems_and_to_no_claim`

## How it showed

An independent review of [the Redeem](../redeem.md) had a cheat get one approved just before an honest Release of the same lot, and send it once that Release was buried.
The honest operator had spent its receipts, and got a balance on Quay in place of coins. The cheat lost nothing, so it could repeat this until the honest operator had no coins to front with.
On a stuck lot it needed no luck with the order, since operators prefer those.

## Cause

Only the operator's own choice of lot kept it clear of a Redeem, and that is made before Quay orders its request.

## Fix

Quay reserves no lot that has an approved Redeem (`State::may_claim`). Every operator of the lot's roster may redeem it instead, so a cheat can't hold it. A Redeem that loses has spent nothing.

## Cost

An operator whose Redeem loses waits for the winner's burial, 6 blocks, before its receipts are free.

## Changed tests

- `a_claim_that_a_withheld_redeem_beats_is_repaid_on_quay` and `a_redeem_that_a_take_or_a_migration_beats_costs_no_credit` reserved a lot after its Redeem was approved, which Quay now refuses.
  They use a lapsed claim, the only kind that can still meet a Redeem, and assert what they did.
- The simulation's check for closed lots asks `may_claim`, so it doesn't count a Claim that Quay would refuse.

## Review

An independent review read the fix, ran nothing, and found no way round it. It tried both orders of a Redeem and a reservation, a higher fee for an old Redeem,
and cashing the receipts to lift the bar: a Redeem is forgotten only with its receipt spend. A lapsed claim can still be turned into a balance, as the changed test says.

The changed tests are as strict. Both keep every assertion, and the lapse that they forge makes the same two writes as `lapse_claim`. In the second, the Redeem of the other lot is approved only if the Take has freed the receipt.
Where a Redeem is approved, the simulation's check now demands a Redeem path to a lot that is on Keelchain, in place of a Claim that Quay would refuse.
