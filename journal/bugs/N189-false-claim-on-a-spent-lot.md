# N189: A false Claim that is mined just after its lot was spent costs no bond or seat

Component: rules
Status: fixed
Tests: `a_false_claim_that_is_mined_just_after_its_lots_spend_costs_the_bond`, `but_not_if_a_reorg_removes_it_once_the_lot_has_gone`

## How it shows

An independent tester had a false Claim mined one block after its lot's migration. Thirty blocks later its operator still had its seat and its whole bond. With both in one block it lost them. The test does the same with a Take.
No coins are at risk while the spend stands, since the Claim has no lot to take. If a reorg undoes the spend before it is buried, the lot's row stays and the Claim is judged as any other.

## Cause

A lot's row goes when its spend is buried. `Survey::false_claims` needs that row to derive the Claim, so it no longer reports it, and `judge` drops the suspicion before the Claim is buried.

## Fix

A `Suspicion` keeps its Claim's txid. Once the lot's row has gone, the facts report the Claim from that, for as long as it is mined.
If Quay had approved the claim by the time that the row goes, the suspicion goes with it, so no released claim is slashed.

With the veto on, every node now checks a false claim while it is still unburied, since the row may be gone by its burial. Without that the simulation's seed 44 halted Quay.

A Claim that is first mined after the row has gone is not judged. Its lot's spend is buried by then, so it can take nothing.

## Cost

The format of an operator's row has changed. In the history such a claim ends as `slashed`, and no longer as `cancelled` ([N188](N188-false-claim-stays-unapproved.md)). That step has no `value`, since the lot has gone.

## Review

An independent tester read this, and found no way to slash an operator that claims only after approval. A storm of 10,087 false Claims on real processes broke no promise. That run was not aimed at a lot that goes before its Claim is buried, and had the veto off.
