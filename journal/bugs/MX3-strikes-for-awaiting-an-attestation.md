# MX3: Attesters that withhold can have honest light operators struck, and left out of plans for hours

Component: signing
Status: fixed
Tests: `strikes_dont_add_up_for_migrations_that_may_lack_an_attestation`

## How it showed

An independent test read the code. Its test then had a sequencer list such an operator for 1, 4 and 16 blocks.

1. The operators on duty die, or stop attesting. The light ones wait up to 6 Keelchain blocks before they become full.
2. Quay plans a migration that one operator signs alone, or whose old lots have substitutes. An operator signs that only on a state that it [trusts](../trust-in-quay.md), so a light one must refuse.
3. The coordinator strikes it, as it would any signer that spoils a plan. Each further migration in that time is another strike, and the fourth lasts 64 blocks.

The lots that are made meanwhile have substitutes, and the operator can redeem them, so no coin is at risk. But the [lists](../signer-availability.md) were meant to give no cheat a way to keep an honest operator out.

## Fix

While Quay awaits an attestation, an operator that fails a migration is listed for the rest of that block, and its strikes don't add up. That is a sequencer's judgement, and no rule.

Excusing the refusal, as lag is excused, would be worse. The plan would lapse with nobody to blame, and its lots would wait 24 blocks, so cheats could stop migrations for free. A cheat that fails one now is still left out of the next plan, and is chosen last as a rescuer.
