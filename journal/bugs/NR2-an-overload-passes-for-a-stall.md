# NR2: An overload of crossings is shed too late, so its first requests wait over 10 seconds

Component: sequencer and consensus
Status: open
Tests: none, since it takes 32 cores; `ferry bench scenarios/overload/crashes-and-cheats.toml --users-first --load 9` shows it

## How it shows

[At twice its capacity for crossings](../runs/several-machines.md#crossings-at-twice-the-capacity), with faults, the slowest verdict took 13.8 s on one machine and 16.6 s on thirteen. Quay kept 78 and 87% of its work. The aims are 10 s and 90%.

On the thirteen, blocks came every 0.3 s for the first 4 s, and carried all that was offered. Then the signing of Sweeps began, and by 15 s they were 2 to 4 s apart, though most held 1 to 2.4 MB. One sequencer set a budget after 11 s.
The next seven did after 19 to 23 s, when their oldest requests had waited 5.7 to 8.7 s. An overload of transfers alone is shed after 2 to 4 s.

A run of withdrawals on a starved machine may be the same. `bank-run-one-honest`, cut to 13 blocks at 372347f6, shared 26 cores with the test suite while the host took 22%. As the run began, Quay made two blocks in 8 s over 14 views, and 68,863 requests were refused in all. No function had over 1.5% of its profile.

## Cause

This is inferred from the code and those times, since the governor doesn't log why it waits.

It takes a backlog for a stall's, for up to 10 s of waiting, if the load is no more than Quay last carried promptly. That is what lets a region be lost with nothing refused.
But a deposit costs most of its CPU a block or two after its requests. So Quay carries the whole of an overload's requests for its first seconds, and they become the pace that excuses the backlog. Each slow block then also counts as a new stall, which prolongs the excuse.

## What to try

| option | against |
| --- | --- |
| Excuse 5 s of waiting in place of 10 | Three leaders that stall take 7.2 s, and would have requests refused. |
| End the excuse once three full blocks have come and the wait still grows | A bare quorum's first blocks over cold connections look the same for a few seconds. |
| Count as carried only a pace that lasted two Keelchain blocks | It must be a time too, or a real bridge would have no pace for 20 minutes. |

None was built. Each sheds sooner on a machine whose host withholds its CPU, where the fault scenarios must refuse nothing, so each needs those runs and `lost-region` beside it. We would try the second first.
