# N68: With the veto on, an operator that was down for longer than Quay keeps blocks vetoes honest claims until its owner consents

Status: open
Tests: `an_operator_that_is_sent_to_a_snapshot_vetoes_no_honest_claim` (expected to fail), `an_operator_that_is_sent_to_a_snapshot_waits_six_blocks_for_its_owner`

## How it showed

An independent review of [N40](N40-restart-spares-forged-claims.md) briefed a vetoer as the driver does after such an outage. Quay was honest, and so was the claim. It was vetoed 6 blocks later.
So a crash alone breaks two promises: that no honest claim is vetoed, and that a node comes back unaided. Each claimant loses its stake and that lot, and keeps its credit. At k = 1 nobody is repaid meanwhile.

[The check of the promises](../runs/promise-check-2027-01.md) met it under load, in seed 106, with the veto at 2. Sequencers lost their disks in pairs, and the power failed everywhere after each pair.
Two operators with `flush = "rarely"` came back behind the oldest block that any sequencer had. In the 75 seconds before their owners consented, six honest claims were vetoed, and 0.067 coins of stakes were lost.

## Cause

An honest snapshot and a forged one look alike, and with the veto on nobody can vouch. A restart used to take the snapshot on trust.
Since [H10](H10-restart-launders.md)'s fix it trusts no later approval, and since N40's none from its absence.

Sequencers now keep 16 GiB of old blocks ([H3](H3-operator-away.md)), so a crash alone brings this about only past that limit, or if they have lost their disks since, as in that seed.
`a_long_outage_is_no_breach_and_hides_no_lie` shows the shorter outage with the veto on.

## Why those fixes stay

Without them, captors who wait for a restart take whole lots from the vault, which is what the veto is for. That is worse than lost stakes and a wait that the owner can end.

## What to try

Fetch the missing blocks from a relay or another operator that still has them, and check them. That is untried. Another operator's word won't do, since the veto is meant to hold when all the others cheat.
