# N42: An operator in quarantine fronts a forged snapshot that captors send whenever they like

Component: operator
Status: fixed
Tests: `neither_a_second_snapshot_nor_a_restart_eases_quarantine`

The fix below was later [reversed on purpose](../unchecked-states.md), for the sake of promise 3. Its cost is now part of [K45](K45-empty-disk-trusts.md).

## How it showed

By reading, in an independent review of [H3](H3-operator-away.md), and then in a test of the fact checker alone.

## Cause

The first gap's kind was kept. So after one honest outage, a later snapshot that no outage explained left the operator fronting, for as long as its quarantine lasted.

## Fix

Such a snapshot now stops it, as it stops any running operator. Nothing but a vouch or its owner's consent takes it back.

## Cost

One in quarantine that is then cut off from the sequencers alone stops too.

## Review

An independent review read the fix, and found no fault. Neither a later outage nor a restart turns the stop back into quarantine, and a plain restart in quarantine counts as an outage, so it causes no stop.
