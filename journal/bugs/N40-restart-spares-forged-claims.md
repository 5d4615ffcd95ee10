# N40: With the veto on, a restart makes an operator spare claims that only a forged state approved

Component: operator
Status: fixed
Tests: `veto_on_a_restart_spares_no_claim_that_only_a_snapshot_approved`

## How it showed

An independent review of [H10](H10-restart-launders.md) forged an approval into a snapshot, waited for the alarm, and restarted the operator. It never vetoed the accomplice's claim.

## Cause

The standing kept the breach, but the vetoer goes by the last checked state, and each run began that with whatever its replica held.

## Fix

The standing also keeps the approvals of the last checked state, once for each Keelchain block and at a breach. Until a run has checked all of its absence, only those spare a claim for good.
A claim that just the newer state approves is vetoed once it has been overdue for `burial_blocks` of this run. That leaves an honest Quay's facts an hour to be checked.

## Cost

With the veto on, an operator that was down for longer than an honest Quay keeps blocks also vetoes the open claims that were approved meanwhile, unless its owner consents within that hour. One that was paused for so long already did.
So does one that can't get ready for an hour, as when Quay is halted with a sequencer down. A Veto costs the claimant its stake, and the other choice costs the vault a lot.
A claim that is within `burial_blocks` of its Take when the operator starts still passes.

## Changed tests

None.

## Review

An independent review found no way past the saved approvals by reading, for a crash before, during or after the check of an absence, or with a breach.
It showed that the cost is a bug, which a crash alone brings about: [N68](N68-outage-vetoes-honest-claims.md). The old bug was worse, so the fix stays. The wait of 6 blocks also begins only once the operator has the newer state: see [N69](N69-slow-start-vetoes-honest-claims.md).
Reasoned, and not tried: each start begins that wait again, so an operator that is restarted every hour spared such a claim until its Take. N69's fix ended that.
