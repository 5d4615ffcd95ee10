# Where the time goes

**Nodes mostly wait for each other, and the long tail is short.** At the peak they idle two thirds of the time. At five times the peak, with cores to spare, Quay stalled twice for 4 to 5 s, and the governor then refused requests for 18 blocks.
So change how Quay moves requests first, and then give operators less to do.

## Method

The build is `3edd056c` with `--release`: 2212981f's design, before this round's changes to the rules. Each column is one run of 60 blocks, on seed 9401, on virtual AMD EPYC machines.

```sh
scripts/time-table watch out/run ferry bench SCENARIO --timeline --out out/run
scripts/time-table show out/run
```

Nodes log when they finish each phase, and the script samples every thread's state five times a second. Phases and shares cover the load's second half. A phase's figures are medians over its instances.

## The question for several machines

On one machine, five times the peak is known to be [short of cores](five-times.md). That can't say what the nodes wait for once each has its own, which decides what to redesign first. So that load ran on 21 machines:
each sequencer had 4 cores, five operators shared 8, and the users had 8. Their traffic went through tunnels, their speeds can differ twofold, and their clocks agree only within tens of milliseconds.

## The table

| | the peak, on one 32-core machine | five times the peak, on 21 machines |
| --- | --- | --- |
| Crossings | 89,795 | 438,931 |
| Verdict | Passed | **Failed**: 74,164 requests refused |
| A deposit's wait, median and p99, blocks. The limit is 7. | 7, 7 | 8, **13** |
| A withdrawal's wait. The limit is 1. | 1, 2 | 2, **5** |
| A confirmation, median and p99, ms. The limit is about 50. | 229, 420 | 459, **5,416** |
| CPU a crossing, ms. This design's floor is about 5.5. | 12.6 | 12.1 |
| **Phases, in ms until half, 90% and all of the nodes had finished** | | |
| Read a Keelchain block, from the first that did | 6, 13, 22 | 102, 176, 342 |
| See that block on Quay, from the same moment | 223, 265, 285 | **1,297**, 1,418, 1,558 |
| Apply a Quay block, from the first that did | 32, 40, 47 | 178, 258, 369 |
| A graph's nonces, from the call | 100, 128, 137 | 410, 543, 649 |
| A graph's shares | 20, 28, 32 | 96, 216, 370 |
| A Sweep's nonces | 22, 30, 32 | 54, 102, 158 |
| A Sweep's shares | 69, 81, 84 | 372, 556, 705 |
| **A sequencer, and an operator** | | |
| Share of the time with a thread that can run | 32%, 22% | 73%, 57% |
| On disk, with no such thread | 3%, 3% | 0%, 0% |
| Idle | 65%, 75% | 27%, 43% |
| Cores in our own code | 0.17, 0.12 | 0.92, 0.67 |
| Cores in the kernel | 0.06, 0.02 | 0.18, 0.08 |
| Share of the CPU time spent sending and receiving, by a profile | 6%, 1% | Not profiled. At most the kernel's 16% and 11%. |
| Threads waiting for a core, on average | 0.15, 0.19 | 0.40, 0.61 |
| The busiest thread, cores | 0.04, 0.02 | 0.14, 0.05 |
| **Who was last** | Anyone. No node was last over 13% of the time. | One host of eight was last in 52 to 60% of Quay blocks and of the two long rounds. Its operators waited for cores the most, at 0.94 threads against 0.39 to 0.78. |

## The limits, and how they were counted

- **In blocks**, Keelchain sets them: one block for the Sweep and six to bury it, or one for a Payout. The job of 60 blocks can't end before block 67. The peak kept that pace. The larger run's last deposit was minted by block 70, but only because it had refused work.
- **A confirmation** needs three messages, two flushes and two executions of the block in a row. On one machine we put that at about 50 ms, which is the engine's slot. The leader waits up to 300 ms on purpose, to gather requests.
- **CPU**: [the floors of today's design](cpu-a-crossing.md#every-cost-against-its-floor), as an independent review added them up. At that floor five times the peak needs 21 cores. It used 44 of the members' 112.
- **From a deposit's block to its Sweep** took 0.99 s at the peak, and 1.45 s at the p99, counted until Quay confirmed that it was sent. Signing's floor is 4.6 core-seconds a block, which is 0.15 s on 32 cores, and the three Quay blocks add 0.15 s.
  The rounds that can't overlap took 0.25 s. The other three quarters were waits for Quay's blocks.

## What to do about it

| finding | cure |
| --- | --- |
| A Keelchain block reaches Quay in 1.3 s of its 2, before any signing starts. Quay's blocks came only three a second. | Coordination: [request streams](request-streams.md) and [pipelined views](pipelined-views.md) |
| During both stalls no sequencer used over one core of four, none was on disk, and all had Keelchain's blocks. Views timed out. We didn't trace why. Large blocks on the cold connections of each new leader would fit. | The same |
| The governor took the stalls for Quay's capacity, and rationed requests from block 33 to block 50. | Admit by each stream's own window |
| Operators took 69% of the CPU, in bursts, so five on 8 cores queue for them. Every round waits for the slowest of 40. | Less work: [light operators](light-operators.md), [few claimants](few-claimants.md), and [pair keys](pair-keys.md), which leave one operator in the Sweep's rounds |

No thread is near a core, so serial execution bounds nothing yet. We had expected the opposite, and had expected 21 machines to pass, as [ten once did](runs/several-machines.md#five-times-the-peak).

## Far apart

`worst-two-hours`, with 400,000 wallets and 0.03% loss, ran once on the 32-core machine, and failed: 93,172 refused, waits of 18 blocks in and 9 out, and a stall of 3.3 s.
A Keelchain block took 2.0 s to reach half of the nodes through Quay. With an operator away, the FROST seal's two rounds took 0.35 and 1.1 s, and sequencers used more CPU than all the operators.
The machine was crowded: it delivered 5% of the packets late.

## Runs that failed to run

Five times the peak was tried twice on the 32-core machine, with 4 million wallets and with 400,000. Both filled its 21 GB of free disk within 30 blocks, and have no figures.
