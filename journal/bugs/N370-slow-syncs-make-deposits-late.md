# N370: With 30 ms syncs on every node, `bad-week`'s deposits miss their limit

Component: tests
Status: fixed
Tests: `bad_week_on_slow_disks`

## How it shows

[N170](N170-one-disk-for-every-node.md) found it and took it for a fault of the rig. The scenario is unchanged but for `bin/ferry/tests/slow-disks.toml`, which adds 30 ms to every sync of all 64 nodes.
No promise breaks. The limit on the deposits' p99 is 12 blocks.

| build | the machine's load average | Quay blocks to a Keelchain block | result |
| --- | ---: | ---: | --- |
| N170's, with a library of its own | not noted | | p99 of 14 |
| c93088d8, dev profile | 60 to 90 | 2.7 | p99 of 16, median 9; nothing else missed; 176,971 syncs slowed |
| the same, with `--fail-fast` | 50 to 90 | 2.8 | ended at block 28, after 80 s |
| c1413d12, where followers flush every block, with `--fail-fast` | 95 to 150 | | ended at block 9, after 44 s |

**The last three had no passing control**, since builds and other tests shared the machine. At a load average of 130 to 165, `bad-week` failed with sound disks too: a p99 of 26 at c1413d12, and of 54 at c93088d8.
In the first of those, sequencers took up to 15 s to catch up, so that the scenario's faults overlapped. One run of bb0feab3 with slow syncs, beside cold builds, broke promise 3.
The run with a p99 of 16 does look bound by its disks, since Quay made 12 to 15 blocks in nearly every five of Keelchain's. Only the first row shows the failure apart from a starved machine.

## Cause

Each Quay block waits for many syncs in a row: about 700 ms a block is over 20 of them (derived). A deposit needs several blocks, for its plan, its graphs and its mint, and each fault of the scenario costs a few more.
These Keelchain blocks are 300 times as fast as real ones, so on a real chain the same disk would cost seconds, and no block.

## Fix

Most of those syncs created and deleted a file for each view, or saved a certificate. [Votes now go to one journal](../syncs-in-a-row.md), and a block waits for 5 syncs, not 15.
Quay makes about 8 blocks to each of Keelchain's. Three full runs of a release build, on 8 cores each, passed with a p99 of 11, 10 and 11. One of 66 blocks, in the dev profile on a busy machine, gave 11.

## The test

It now asks that the whole scenario pass, audit included. It ends early only if too many deposits are sure to be late. `bad_week` is its control: the same seed and victims with sound disks.
