# N700: A member whose Keelchain node stayed a block behind was suspended, and did nothing

Component: signing
Status: fixed
Tests: `signers::own_nodes::` in `ferry`'s cluster tests; `pretenders_that_take_turns_hold_a_deposit_up_no_longer_than_one` in `sequencer`; `a_signer_that_lags_signs_once_it_has_the_plans_block_and_no_later_than_any_other` in `cosigner`

## How it shows

With every operator's node one block behind, all were suspended and deposits waited until the lag ended. Before the fix, the first cluster test had three honest operators accused within 3 s.

## Cause

Heartbeats, signatures, claims and Takes all waited for the member's view to be level with Quay's tip.

## Fix

Two blocks of lag stop no duty, and a coordinator waits a bounded time for a signer that lacks a plan's block. See [ordinary lag](../ordinary-lag.md).
