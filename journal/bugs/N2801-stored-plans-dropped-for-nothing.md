# N2801: A stored plan is dropped for a signer that its Sweep doesn't need

Component: rules
Status: fixed
Tests: `a_plan_whose_graphs_are_stored_outlives_an_operator_that_its_sweep_does_not_need`, `a_stored_plan_that_every_operator_must_sign_ends_with_any_of_them`, `a_stored_plan_takes_another_sealer_and_a_late_call_spoils_nothing`, `a_stored_plan_that_loses_a_sealer_late_in_its_time_is_made_again`

## How it showed

We replayed a run of `bad-week` whose p99 was 15 blocks. Its slowest deposits, those of block 42, had six plans. Four were dropped with their graphs stored: two for operators that had nothing left to sign, and two for one of the nine sealers.
[U7](U7-deposits-refunded-unswept.md) had guessed at a tenth of the dropped plans. But these are the dear ones: their work is all but done, and deposits that have had a stored plan are never pooled with others again.
So each such loss left one more plan to sign after every later fault, until eight were being signed at once, and none was done before the next fault.

## Cause

A plan ended when any of its signers was suspended, at any stage. And its last round waited for all of them, though a rescue takes one operator's signature and any nine sequencers'.

## Fix

With the veto off, a stored plan whose deposits are all rescued depends only on its rescuers and sealers. The coordinator still asks every signer, so that it can tell who is slow, but waits only for the rescuers.

If a sealer is suspended, Quay gives the plan other sealers, since the Sweep's id doesn't depend on them. The old sealing stays in the row, empty, and the new one has the next number.
We first meant to change it in place. But a late call for shares would then use up the new session's nonces, and an honest sealer would be accused.

That is done only in the first half of a plan's time. Otherwise cheats could fail late, and an honest coordinator would be passed over for the lapse.

The first test was U7's, and had been expected to fail. The fix caused [TZ1](TZ1-a-new-sealer-looks-like-a-rewrite.md).

## Cost

It changes Quay's rules, within version 4, and no format. A Sweep may now be sent before every operator has saved its graphs. A coordinator could always do that with a rescue, and each operator's watcher copies them from Quay.
An operator that withholds only its last answer is no longer accused in such a plan, where it does no harm.
