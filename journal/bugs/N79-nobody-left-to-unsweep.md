# N79: If every honest key of an unmined Sweep's roster goes within its week, cheats can hold up a sequencer's replacement, and the deposits if it is then mined

Component: rules
Status: fixed
Tests: `a_key_that_has_rotated_stays_until_the_unsweep_is_signed`, `or_until_its_unsweep_is_signed_which_the_leaver_can_do_alone`, `so_it_does_if_every_operator_has_rotated_meanwhile_and_their_old_keys_then_go`

## How it shows

A developer found it while fixing [H7](H7-vanished-sweep-blocks-replacement.md). A signed Sweep stays unmined, and the only honest operator rotates its key. Quay lets the old key go once the Sweep's deposits have timed out,
four days or more before its [Unsweep](../unsweep.md) may be signed. The test shows that much.

The rest is reasoned. Only cheats can then sign, so the seal stays in use as it did in H7. If a depositor takes no Refund and the Sweep is mined late, its coins wait for that signature too.
Before the Unsweep they were minted, against a lot from which only cheats could be repaid.

## Cause

Only a key of the plan's roster is in its lots' scripts.

## What was tried

Keeping a rotated key until the plan had ended and its Unsweep was signed. That passed the test, but the key then waits a week, and the simulation requires that it be let go much sooner. Its seeds 90 and 99
failed while operators come and go, so the wait was taken out.

## Fix

The wait after all, for leavers as well as rotated keys. It had been undone twice, because a stranger with a reorg can make an owner keep an old node running for a week, and because the simulation's last check needs an exception for it.
But moving a full vault keeps that node for four days anyway, the wait ends on the key's own signature, and the other side of the trade is a depositor's coins.

The simulation now lets a run end while a key waits only for Sweeps that have lost a deposit and are not yet due. Another of its tests plays the whole week, with every operator rotated, and sees the old keys sign and go.

| option | why not |
| --- | --- |
| Sign the Unsweep early, on leaving | The Sweep may still be mined in time and minted for. Nine sequencers with no operator could then send its lots back to the depositors. |
| A command that signs with a key that has gone | Owners are told to destroy such keys, since each counts as a cheat while it exists. |
