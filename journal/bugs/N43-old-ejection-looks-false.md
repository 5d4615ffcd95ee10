# N43: With the veto on, an operator that was down for days takes a true ejection for a false one

Component: operator
Status: fixed
Tests: `nor_when_its_lot_is_gone_and_its_claim_is_older_than_the_view`

## How it showed

An independent review had a fact checker start from the newest state and hear older facts, as [H10](H10-restart-launders.md)'s fix does. A cheat had been ejected, and its lot since taken. The checker reported a false ejection, which no restart clears.

## Cause

It finds an old Claim by the lot's stake output. With the lot gone it searched only its view of Keelchain, which reaches back two days.

## Fix

It asks its Keelchain node for that Claim by its id. The test's control shows that a Claim which was never mined is still a breach.

## Cost

One call for each such ejection.

## Changed tests

The helper `check_facts` in `guarding.rs` answers the new question too, as the driver does. No assertion changed.

## Review

An independent review read the fix, and found no fault. A failed call leaves the fact in doubt, and a Claim that is only in the mempool counts as not mined.
`check_facts` is as strict as before. It answers from mined transactions alone, as the driver does, and its earlier callers still demand the same breach, or none.
