# N79: If every honest key of an unmined Sweep's roster goes within its week, cheats can hold up a sequencer's replacement, and the deposits if it is then mined

Status: open
Tests: `a_key_that_has_rotated_stays_until_the_unsweep_is_signed` (expected to fail)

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

## What to try

The same wait, if a week is judged acceptable for a key that holds no bond. Or a command that signs an Unsweep with a key that has gone.

The wait was built a second time, for as long as the key's seat is held. It passed the test, but only with an excuse in the simulation's last check, and a stranger could make any owner keep an old node running for a week. It was undone again.
