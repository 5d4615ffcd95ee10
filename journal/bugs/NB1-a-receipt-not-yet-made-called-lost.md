# NB1: The audit calls a receipt lost, when partial facts have only put it off

Component: tests
Status: fixed
Tests: `a_buried_payout_that_the_next_facts_will_credit_has_lost_nothing`, `one_that_whole_facts_leave_out_has`, `partial_facts_excuse_the_loss_of_no_receipt_that_quay_had_credited`

## How it showed

`overload/crashes-and-cheats` at 9 times its load, with seed 9017, broke promise 4 twelve times: "receipt … has lost its credit with no buried spend". Its record was not kept, so **that run's cause is inferred**. A second run of that seed had no violation. The first test gave the same words before the fix, and no other violation.

## Cause

Facts have a budget. Partial ones move Quay's buried height at once, and leave the newest spends to the next facts. The audit went by that height alone, so a snapshot between the two lacked the receipts of Payouts that were still escrow.

## Fix

A Payout needs no receipt while the newest facts are partial and none has given it as buried. The audit takes both from the blocks, and not from the state that it checks. Its check of rows already demands the escrow then. A receipt that was once credited, or that whole facts leave out, still counts as lost.

## Elsewhere, by reading

| where | with partial facts |
| --- | --- |
| Quay itself | Only a buried spend of a receipt removes it, so we found no real loss |
| The audit's unminted deposits | They have 5 blocks of slack |
| Its lots that are gone | It uses only the last snapshot, and would err on the strict side |
| Its mints | A Sweep whose graphs take several blocks to verify is booked at the first. A read in between would be a false violation. That takes a change of committee, and is not cured |
| An operator's statement | [NV2](NV2-books-between-partial-facts.md) |
