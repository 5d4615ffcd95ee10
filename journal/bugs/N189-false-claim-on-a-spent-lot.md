# N189: A false Claim that is mined just after its lot was spent costs no bond or seat

Status: open
Tests: `a_false_claim_that_is_mined_just_after_its_lots_spend_costs_the_bond`

## How it shows

An independent tester had a false Claim mined one block after its lot's migration. Thirty blocks later its operator still had its seat and its whole bond. With both in one block it lost them. The test does the same with a Take.
No coins are at risk while the spend stands, since the Claim has no lot to take. If a reorg undoes the spend before it is buried, the lot's row stays and the Claim is judged as any other.

## Cause

A lot's row goes when its spend is buried. `Survey::false_claims` needs that row to derive the Claim, so it no longer reports it, and `judge` drops the suspicion before the Claim is buried.

## What to try

Keep the Claim's txid and height in `Suspicion`, and report it from those while it stays mined. That changes Quay's rules and a row's format, and was not tried.
Take care that it can't slash an honest operator: once the row has gone, nothing says whether a Release was approved for the Claim.
It would not reach a Claim that is first mined after the row has gone. The history's `cancelled` ([N188](N188-false-claim-stays-unapproved.md)) must change with it.
