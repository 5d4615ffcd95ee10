# Regions in scenarios

## The problem

The `slow` fault delayed bytes but not connecting, so it hid [a halt of distant sequencers](dialling.md). It also delays a victim's link to its own neighbours, and no link had a bandwidth.

## Options

| option | why, or why not |
| --- | --- |
| Network namespaces and `netem` | The truest, with real loss and slow start. It needs root and a kernel module, which a test can't assume. |
| A bandwidth for each connection | Simple, but a node could open more connections and get more. |
| **The proxies that faults already use, with one trunk for each pair of regions** | Chosen. Only routes between regions get a proxy. |

A trunk's connections share one clock, which says when its wire is next free. So all of a trunk's routes are in one process, and each trunk has its own. A connection waits with one chunk at a time, which gives busy ones equal shares.
It may queue 5 ms ahead, since timers tick once a millisecond: waiting for each 16 KiB would cap it at about 130 Mbit/s (derived).

A proxy can't hold up the caller's `connect`, which the kernel answers. It reads nothing for a round trip instead, so the first byte arrives when it really would. The `slow` fault does the same, and the separate rule for delayed connecting is gone.

## What it doesn't model

Loss and slow start. A timeout on `connect` alone never fires. Loopback's socket buffers take megabytes before a sender feels a thin link.

## Where the users are

The users and the miner are as near as the first region, and a fault on that region spares them. They stand for the world outside, which doesn't vanish with a data centre. So confirmations are timed from one place.

## First runs

Each is one run of `scenarios/three-continents.toml` on seed 1, in the dev profile on a shared machine. Neither broke a promise or refused a request. It has not been run at its full load.

| form | slowest 1%, blocks in and out | confirmations, ms: median, slowest 1% | verdict |
| --- | --- | --- | --- |
| 4 sequencers and 4 operators on one Keelchain node, 12 blocks of 2 s, `--load 0.01` | 10, 4 | 380, 935 | passed |
| All 68 nodes on 12 cores, `--load 0.25` | **11**, 4 | 354, 1,047 | **failed**: the limit on deposits is 10 |

The late deposits weren't traced. Sequencers accused members only within about 2 s of the cut, so distance alone suspended nobody.
