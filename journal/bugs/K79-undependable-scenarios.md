# K79: `advance-reorgs` needs a fast machine, three scenarios have passed with no block to spare, and `five-times-peak` passes only on a quiet host

Component: tests
Status: open
Tests: none for what is left, which takes a slow machine or a full-size run; `machines::whole::` and the audit's `doctored_waits::` for what is fixed

## How it shows

The first reviews listed it, from the project's own documents and journal: some scenarios fail now and then.

## Causes

| cause | now |
| --- | --- |
| The machine pauses, and its wall clock is stepped. The record's times were the wall clock's, so the audit saw a stall of Quay. The load's schedule was the monotonic clock's, so every later request also looked late by the step. | [Fixed](../test-rig.md#time). |
| The machine stands still while its monotonic clock runs. | Fixed, and named in the report. |
| All nodes share one disk, which builds also use. | [N170](N170-one-disk-for-every-node.md). What slow disks do to the bridge is [N370](N370-slow-syncs-make-deposits-late.md). |
| `advance-reorgs` demands that lenders lose 400 coins, so that the attack counts. A deposit is advanced only as deep as its Sweep allows, and a slow Quay signs Sweeps later. [Six runs](../runs/independent-checks.md) lost 56 to 238 coins at 7 to 14 Quay blocks to each of Keelchain's, and 478 or more from 22. | The lenders are right to risk less. The scenario's page [states the machine](../../docs/reference/scenarios.md#the-machine-that-each-needs). Its limit is unchanged. |
| `very-slow-third`, `peak-turned-away` and `operators-wiped` have each had a withdrawal that took all 12 blocks. The first spends them on round trips ([K66](K66-hours-need-short-trips.md)). | Open. The other two were not traced. |
| `five-times-peak` asks for more CPU than one machine of 32 cores has. | It is a benchmark for several machines, and the page says so. At `e57be100` one machine [carried](../runs/speed-2027-01.md#the-final-figures-at-e57be100) 5,446 of 7,500 crossings a block, at 12.4 ms each. Since then it has [passed once in four](../runs/speed-before-the-release.md#five-times-the-peak) on one machine. |
| `thousand` failed its one run at `e57be100`: a watcher took 72.8 MiB against a limit of 64. | It [passed](../runs/speed-before-the-release.md#size) at `59c5cdb0`, with 50 MiB. At the peak on that machine, watchers took 68 to 70 MiB, and those of `bb0feab3` 66 to 68. |

## What to try

Fewer Quay blocks for each payout and each Sweep would give slack to the three rows before the last.

## Where it stands

Fixes for the rows that are open were not reached.
