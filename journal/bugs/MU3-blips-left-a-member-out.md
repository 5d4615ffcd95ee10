# MU3: `blips` left a sound member out for 22 blocks on a starved machine

Component: signing
Status: open
Tests: none

## How it shows

In [an independent test](../runs/upgrade-to-rules-5.md#the-scenarios), `blips` failed with `left_out_blocks_max` at 22, against a limit of 1. It pauses one operator 11 times, but there were 52 strikes. All 2,149 deposits were minted, the slowest after 46 blocks.
The load average reached 400 on 32 cores, and Quay took up to 9.4 s to confirm, which is 13 of this scenario's blocks.

## Cause

It was not traced. The one sequencer's log that was read lists other sequencers 21 times, always for missed heartbeats, though the scenario pauses none. So starvation probably made real stalls, and [strikes add up](../signer-availability.md#on-real-processes).

It is not the root of [`bad-week`'s long waits](../runs/bad-week.md#absences-that-overlap). A whole run of that listed no member that had met no fault.

| cure on paper | why not |
| --- | --- |
| A strike counts as a first one while the coordinator is short of CPU | Cheats could spoil plans in turn, for free, whenever the bridge is busy. |
| Members that fall silent together get no strike | Cheats would always do that. |
| Heartbeats wait longer as the coordinator is strained | Finding absences late is [what makes deposits late](NW3-absent-signers-are-found-late.md). |

## What to try

Play it on cores of its own. The run was not repeated.
