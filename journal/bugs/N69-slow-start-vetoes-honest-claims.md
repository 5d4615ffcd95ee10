# N69: With the veto on, an operator that was down for six hours vetoes honest claims if it is slow to catch up with Quay

Component: operator
Status: fixed
Tests: `an_operator_that_takes_a_minute_to_catch_up_vetoes_no_honest_claim`, `one_that_was_paused_waits_six_blocks_for_quay_and_then_vetoes`, `restarts_that_come_one_after_another_spare_no_claim_until_its_take`

## How it showed

An independent review of [N40](N40-restart-spares-forged-claims.md) briefed a vetoer with the state that its operator had left, as the driver does until it has caught up. A minute later it vetoed an honest claim from its absence.
The race was not run with real processes. The fault is older than N40, and the owner's consent doesn't prevent it.

## Cause

Once the vetoer had read Keelchain, a claim that was `release_blocks` deep got only `doubt_ms`, 8 seconds, to show its approval. N40's wait of 6 blocks was only for approvals that the operator's copy of Quay already showed. An operator that was paused, or had lost both ledgers, did the same.

## Fix

After a start, or after more than `burial_blocks` that it didn't watch, the vetoer condemns no claim for Quay's silence until `burial_blocks` more have come. It still vetoes at once a claim that Quay has seen and not approved,
goes on with Vetoes that it had begun, and doesn't wait for a driver that has crashed.

Each return begins a new wait, so the standing keeps the last height that the vetoer saw. A claim that it had seen before it left gets no wait in the last 12 blocks before its Take.
That also ends what the review of N40 had reasoned: that a restart every hour spares a forged approval for good.

## Cost

After an outage, a Veto against a silent Quay can come 6 blocks later. A claim that was mined during the outage, and is within 6 blocks of its Take at the return, passes. Captors could already have that of a restart, by a snapshot that approves it.
With the veto on, the standing is written once more for each Keelchain block. Its format has changed under the same version.

Reasoned, and not tried: a second restart before it has caught up leaves only `doubt_ms` for claims in their last 12 blocks.

## Review

An independent tester ran this case on real processes, at a veto of 1: the old programs vetoed the honest claim, and the new did not. The fix didn't cover a Keelchain node that is catching up. When the operator's node was 43 blocks behind and gained one a second, the operator vetoed an honest claim with Quay in reach, twice while it ran and once after a start; the old programs did so too, and a node that was level at once caused no Veto. By reading, its checked state gains no approval while any fact is in doubt, and the node's old blocks use up the wait. [N280](N280-syncing-node-vetoes-honest-claims.md) has fixed that.
