# HT1: Nine sequencers can hide a fork from operators, by naming a false tip or by going on from an old state

Component: operator
Status: fixed
Tests: `a_false_tip_hides_no_rogue_seal_and_nobody_attests_after_one`, `an_empty_disk_goes_on_from_no_attested_state_that_keelchain_has_left_behind`

## How it showed

By reading, while [attestations](../trust-in-quay.md) were attacked on paper. A fork should end when each side sees the other's Payout on Keelchain. Until then, operators on both sides pay the same balance and are repaid from the vault.

## Cause

Captors can leave the other side's Payouts out of their facts, so the operator must find those in its own view. It had two blind spots.

- It took a spend for rogue only once its view held Quay's tip. Nobody checks a tip, so captors could name a false one in every block.
- The view reaches back only `refund_blocks`. An operator that executed a long run of blocks at once never saw an older spend.

## Fix

A spend at or below Quay's buried block now counts, whatever the tip. When a state has come further than the view reaches, the operator asks Keelchain what spent each lane's baton before it trusts that state.
