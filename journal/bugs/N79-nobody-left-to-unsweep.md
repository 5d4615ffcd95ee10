# N79: If every honest operator of an unmined Sweep's roster gives up its seat within its week, cheats can hold up a sequencer's replacement, and the deposits if it is then mined

Status: open
Tests: `so_does_one_that_has_given_up_its_seat` is expected to fail. For what is fixed: `a_key_that_has_rotated_stays_until_the_unsweep_is_signed`

## How it shows

A developer found it while fixing [H7](H7-vanished-sweep-blocks-replacement.md). A signed Sweep stays unmined, and the only honest operator rotates its key. Quay lets the old key go once the Sweep's deposits have timed out,
four days or more before its [Unsweep](../unsweep.md) may be signed. The test shows that much.

The rest is reasoned. Only cheats can then sign, so the seal stays in use as it did in H7. If a depositor takes no Refund and the Sweep is mined late, its coins wait for that signature too.
Before the Unsweep they were minted, against a lot from which only cheats could be repaid.

## Cause

Only a key of the plan's roster is in its lots' scripts.

## Fix

A key that has rotated stays until the Sweep is ruled out or its Unsweeps are signed, as long as its seat is held (`unsweeps_awaiting`). Such a key has no bond.

## Cost

Its owner may have to keep the old node running for a week. The simulation no longer wants a key let go while that is all that it waits for.

## What is left

An operator that gives up its seat doesn't stay for this. A stranger could otherwise hold any leaver's bond for a week, with a deposit that a reorg takes.
A command that signs an Unsweep with a key that has gone would help an owner who still has it.
