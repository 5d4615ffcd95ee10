# Members' own nodes in the simulation

## The problem

Every simulated member read the one true Keelchain. So no seed could meet a node that lags, forks or has no fee estimate, which is where several bugs were found on real processes.

## The model

With `--faulty-nodes`, a member whose node lags reads a copy of the ledger from one or two blocks ago. That copy keeps the member's own transactions, and passes on only those that it accepts.
A forked node mines its own copy for up to 12 blocks, and passes on nothing. With no estimate, a sequencer reads its mempool by the product's own rule. Lag and a missing estimate excuse no deadline.
Coordinators use the product's wait for signers that lag, and members' requests expire after two minutes.

All of this is drawn on top of a seed's scenario, by dice of its own, so the old seeds play as before. A lagging node learns of a reorg as late as of a block. Spare nodes and failover are not modelled.

## What it finds

Each fix was taken out in turn.

| fix taken out | seeds | failed |
| --- | --- | ---: |
| BC2 | `--hard-times`, 40 | 3 |
| BC3 | `--hard-times --stuck-pool`, 8 | 8 |
| BC4 | `--hard-times`, 40 | 1 |
| BC8 | `--hard-times`, 40 | 7 |
| N700, a member must be level with Quay | `--faulty-nodes`, 60 | 1 |
| LD2 | `--faulty-nodes`, 60 | **0** |
| LD6 | `--hard-times --faulty-nodes`, 30 | **0** |

Our first stuck pools had up to 120 deposits, and found BC3 in one seed of 8 or none. The simulation's blocks hold only 30 payments, so the large deposit was mostly mined apart from the rest.

## With the fixes in

| seeds with faulty nodes | failed |
| --- | ---: |
| 1,000 ordinary | 1 |
| 200 of hard times | 0 |
| 200 with replacements | 0, once [K75](bugs/K75-simulation-excuses.md)'s rule for leavers was final |
| 24 at production's timing | 0 |

Sixty stuck pools passed too. The 10,000 new seeds were not run.

Ordinary seed 772 was [N2400](bugs/N2400-a-lagging-operator-hurries-too-late.md).
