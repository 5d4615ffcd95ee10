# Runs for speed and scale

Each figure is of the commit that it names. [The current ones](../../docs/reference/performance.md) are in the documents.
In all but the oldest runs and those marked as having shipped settings, operators and lenders had a flush setting that skipped most of their hashing and writing. So read their CPU as too low, by about a sixth, and their capacity as too high.

## Capacity and CPU on `peak.toml`

`cargo run --release -- bench scenarios/peak.toml --load X`, once each, on seed 1 and an otherwise idle 32-core AMD EPYC virtual machine. The build was `93531df` with the last steps of
[the work on CPU](../cpu-a-crossing.md). Later builds are timed [below](#against-the-baseline).

| load | 1 | **2.5** | 3 | limit |
| --- | ---: | ---: | ---: | ---: |
| result | passed | passed | **failed** | |
| crossings a block | 1,495 | 3,763 | 4,526 | |
| deposit wait, p99, in blocks | 7 | 8 | **9** | 8 |
| withdrawal wait, p99 and longest | 2 and 3 | 2 and 2 | 2 and 3 | 3 and 12 |
| Quay's confirmation, p50 and p99, in ms | 221 and 434 | 315 and 605 | 419 and 810 | p99 1,000 |
| CPU a crossing, in ms | 18.4 | 12.5 | 11.5 | |
| largest sequencer, operator, watcher, in MiB | 565, 503, 43 | 825, 751, 44 | 934, 811, 44 | |

To see what that work gained, the builds before it (`929513e`) and after it were run alternately on another such machine, three times each, at load 1. The scenario was cut to 30 blocks
and a drain of 8, which leaves claims unfinished, so these runs have no verdict.

| | before | after |
| --- | ---: | ---: |
| CPU a crossing, in ms | 27.6, 27.4, 27.2 | 17.0, 18.6, 16.3 |
| Quay's median confirmation, in ms | 206, 161, 149 | 208, 223, 207 |
| and its p99 | 665, 533, 492 | 372, 483, 640 |

Machines differ by more than that gain's spread: the same old build took from 18.5 to 27.6 ms. The old build's capacity was not measured again on these.

## Against the baseline

```sh
cargo run --release -- bench scenarios/peak.toml --load 2.5                          # at 740d28e
git checkout baseline && cargo run --release -- bench scenarios/peak.toml --load 0.05
```

The two were run alternately, three times each, on seed 1 and an otherwise idle 32-core AMD EPYC virtual machine. These are all six runs. None broke a promise.

| | baseline | `740d28e` | limit |
| --- | ---: | ---: | ---: |
| load | 0.05 | **2.5** | |
| result | **failed**, passed, **failed** | passed all three | |
| crossings a block | 75, 75, 75 | 3,749, 3,748, 3,760 | |
| deposit wait, p99, in blocks | **9**, 8, **9** | 8, 8, 7 | 8 |
| withdrawal wait, p99 | 2, 2, 2 | 2, 2, 2 | 3 |
| Quay's confirmation, p50, in ms | 144, 140, 129 | 305, 315, 284 | |
| and its p99 | 321, 294, 272 | 565, 591, 490 | 1,000 |
| CPU a crossing, ms | 754, 734, 723 | 12.6, 12.5, 12.2 | |
| vbytes a crossing | 220, 218, 217 | 102.6, 102.7, 102.7 | |
| largest sequencer, operator, watcher, in MiB | 387, 343, 28 | 835, 767, 48 | |

So **the capacity is at least 50 times the baseline's**: 0.05 is at or past the baseline's edge, and 2.5 is a lower bound. It costs about twice the memory, and confirmations take twice as long.
`740d28e` came before the [last round of work on CPU](../cpu-a-crossing.md#the-operators-curve-work).

## The three benchmarks

```sh
cargo run --release -- bench scenarios/NAME.toml --seed S
```

These are all the runs at `38e7c09`, one after another on one 32-core AMD EPYC virtual machine without AVX-512. None was repeated. **Eight passed, and `peak` on seed 1 failed.** None broke a promise or left anything unfinished.

| scenario | `peak` | | | `thin-capital` | | | `thousand` | | |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seed | **1, failed** | 2 | 3 | 1 | 2 | 3 | 1 | 2 | 3 |
| processes | 64 | 64 | 64 | 64 | 64 | 64 | 1,000 | 1,000 | 1,000 |
| crossings | 178,480 | 180,088 | 179,761 | 224,430 | 225,160 | 224,298 | 90,070 | 90,324 | 89,340 |
| deposit wait in blocks, p99 and longest | **22**, 23 | 7, 7 | 7, 7 | 7, 7 | 7, 8 | 7, 7 | 9, 9 | 8, 8 | 9, 9 |
| withdrawal wait in blocks, p99 and longest | **9, 13** | 2, 2 | 2, 3 | 2, 2 | 2, 2 | 2, 2 | 3, 3 | 2, 3 | 3, 3 |
| Quay's confirmation, p50, ms | 942 | 253 | 249 | 259 | 279 | 253 | 294 | 286 | 289 |
| and its p99 | **4,776** | 439 | 446 | 446 | 542 | 443 | 1,756 | 1,767 | 1,877 |
| honest requests refused | **1,171** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| CPU a crossing, ms | 20.6 | 13.8 | 13.7 | 14.2 | 15.3 | 13.8 | 20.7 | 18.9 | 19.2 |
| vbytes a crossing | 103.1 | 103.3 | 103.5 | 103.9 | 103.8 | 104.0 | 104.5 | 104.3 | 104.5 |
| largest sequencer, MiB | 778 | 606 | 611 | 668 | 651 | 661 | 602 | 595 | 568 |
| largest operator, MiB | 643 | 515 | 516 | 533 | 537 | 538 | 495 | 488 | 489 |
| largest watcher, MiB | 45 | 47 | 43 | 45 | 44 | 45 | 48 | 48 | 48 |
| most coins owed to operators | 24,394 | 13,996 | 14,077 | 14,628 | 14,156 | 15,068 | 19,661 | 20,356 | 21,252 |
| claims repaid | 192 | 233 | 232 | 316 | 314 | 304 | 106 | 105 | 105 |
| and those repaid early | 189 | 233 | 232 | 316 | 314 | 304 | 83 | 79 | 80 |
| false claims mined, all killed | 0 | 0 | 0 | 0 | 0 | 0 | 100 | 100 | 100 |
| least slack of a Challenge, in blocks | | | | | | | 23 | 23 | 23 |
| seconds that its CPUs waited for their host | **2,915** | 16 | 22 | 64 | 343 | 30 | 172 | 105 | 92 |

In the run that failed, the machine's host kept it waiting for three tenths of its cores' time. That is the likely cause, and unproven; nothing was changed for it.

On an idle 32-core Xeon with AVX-512, `75eb31a` built with `--profile production` passed `peak` on seeds 1, 2 and 3. Each had p99 waits of 7 blocks in and 2 out, and under 400 ms on Quay, at 11.7, 11.6 and 11.4 ms of CPU a crossing.
The `--release` build of `215730f` then took 11.9 ms on seed 1. The production build also **passed at load 3.5** there, in its one run: 5,255 crossings a block, p99 waits of 7 and 2 blocks and 541 ms,
7.9 ms of CPU a crossing, and 1,037 MiB in the largest sequencer. No higher load was tried. The users' reads go to sequencers drawn at random, so operators serve none while the sequencers keep up.

Every claim in `thin-capital` was repaid early, so these runs don't show its operators waiting out the window. [An earlier run](../early-repayment.md#what-it-saves) did, and passed with 34,568 coins owed at most.

`thousand` kills 300 watchers and then 2 sequencers, and sets no limit on confirmations. Each of its 948 watchers watches every claim, but **keeps only one in 40 of the graphs** and fetches the others when it needs them. One
machine hasn't the disk for 948 full mirrors. With 24 watchers or fewer, each keeps them all.

## Targets

| target | result |
| --- | --- |
| `peak`, `thin-capital` and `thousand` pass on three seeds | Met for `thin-capital` and `thousand`. `peak` passed all three on one machine, and **failed one of three** on another, whose host was busy. |
| Capacity at least 20 times the baseline's | Met: [at least 50 times](#against-the-baseline). |
| At most 110 vbytes a crossing | Met: 103 to 105 in those runs, against a floor of 99. With an operator away it is [123](../frost-seal.md#on-clusters). |
| At the peak, at most 1 GiB a sequencer or operator and 64 MiB a watcher | Met: 778, 643 and 48 MiB in those runs, and 935, 789 and 46 over 1,000 blocks. A node passes 1 GiB with 4,000,000 wallets. |
| At most 10 ms of cluster CPU a crossing at the peak | **Missed on one machine**: [12.7 ms](#five-times-the-peak-on-one-machine) without AVX-512, in short runs. An earlier build took 11.4 to 11.9 with it. Over four small machines it was [9.6](fault-scenarios.md#the-other-scenarios-on-the-final-code), and at five times the peak 6.8. |
| Five times the peak on one machine | **Not shown**: the most that one has passed is 3.5 times. On [10 machines](several-machines.md#five-times-the-peak) it passes on three seeds. |
| 1,000 blocks at the peak | [Passed](several-machines.md#a-thousand-blocks-at-the-peak), on four machines, but **memory is not flat**: a sequencer gained 76 MiB in the second half, and its disk was still growing. |
| Losing the leader and 3 operators adds at most 2 blocks to the deposits' p99, and 1 to the withdrawals' | Met: it [added 1 and 0](fault-scenarios.md#on-four-machines), on four machines and, with an earlier build, on one. |
| The fault scenarios at the full peak | [All six passed](fault-scenarios.md#at-the-full-peak) on four machines, and with an earlier build on one. |
| Plots against load, operators, wallets and watchers | [Below](#how-it-scales). |
| FROST seals | Built for rescues, and [compared](../frost-seal.md): with an operator away, 123 vbytes a crossing in place of 195, for 7% more CPU. |
| Repayment at once when all signers agree | Built, and [compared](../early-repayment.md): operators are owed three fifths less, or seven eighths less with production's window. Any one signer can take that saving away. |
| Other lot sizes and numbers of lanes | [Compared](../lots-and-lanes.md), and 500 coins and 32 lanes were kept. Larger lots save at most half a vbyte, and halving them doubles the worst storm. The peak passed with 6 lanes and failed with 4. |

## How it scales

Each point is one audited run of `peak.toml`, cut to 40 blocks, with one thing changed, on seed 1. The load series is of `38e7c09`, and the others of `3e725f2`. [scaling.csv](scaling.csv) has the figures.

```sh
scripts/scaling run load              # or operators, wallets, watchers; --hosts spreads it over machines
scripts/scaling collect out/scaling
scripts/scaling plot
```

Each series stayed on one set of 8-core EPYC virtual machines: 10 for load and for operators, and 6 for wallets and watchers. One of each set ran Keelchain and the users.
So compare points within a series only, and not closely: at `3e725f2` the unchanged peak ran four times, twice on the same machines, and took from 16.3 to 18.3 ms of CPU a crossing.
The machines' hosts were shared. Memory is that of a short run; [a long one](several-machines.md#a-thousand-blocks-at-the-peak) adds about 340 MiB.

### Load

![Waits against load: flat up to 5 times the peak. From 6 deposits wait to be mined, from 7 withdrawals wait, and at 10 Quay is slow to answer](../../docs/images/scaling-load.svg)

The right-hand axes give each wait in minutes, at 10 to a block. **Waits hardly move up to 5 times the peak, and past that Keelchain's blocks are full.** Strangers want a fifth of each block, which leaves 5.2 times the peak (derived). Beyond it the bridge's users
crowd them out, up to about 9,700 crossings a block.

| load | result | crossings a block | CPU a crossing |
| ---: | --- | ---: | ---: |
| 1, 2, 4 and 5 | Passed. | 1,492 to 7,463 | 9.9 to 5.7 ms |
| 6 | **Failed** one limit: the slowest 1% of deposits took 9 blocks to be mined. No promise was broken. | 9,040 | 5.8 ms |
| 7 | **Failed** two: those deposits took 38 blocks, and withdrawals up to 5. No promise was broken, and nothing was refused. A run at `5d46f40` did the same. | 9,656 of 10,500 | 5.8 ms |
| 10 | **Broke promise 3**, 538 times. The 20 that the report lists are requests that waited over 30 s to be confirmed, and the longest waited 46. Quay refused 97,073 of 400,331 withdrawals and paid the rest, the slowest 29 blocks after it was asked for. | 9,716 of 15,000 | 6.4 ms |

The lanes carry about 6,500 withdrawals a block. At load 7 the queue grew too slowly to fill in 40 blocks. At 10 it was full by block 10, and Quay [turned away](../admission.md) what it couldn't pay in 2 hours.
**That bounds the queue of withdrawals, but not the wait for an answer.** A run of load 10 at `75eb31a`, whose client no longer sends a doubted request again, **failed** too: 23 violations, a longest confirmation of 33 s,
119,095 refusals and 8,382 crossings a block, with up to 123,000 requests open. One machine lost 14% of its time to its host. No other promise was broken in either run, and nothing was left unfinished.
The two latest runs of load 10 [broke no promise](overload-first.csv), though on slower machines one had broken it [557,936 times](../load-shedding.md).

At `3e725f2`, on 12 machines, loads 0.25 to 4 passed, 5 and 6 **failed** their limits, and 7 **broke promise 3**, with 111,448 of 280,015 withdrawals late. It levelled off at about 7,500 crossings a block, with Quay
behind and [Payouts missing their blocks](../admission.md#why-21-payouts-of-31).

### Past capacity

```sh
cargo run --release -- bench scenarios/overload/steady.toml --load 3 --users-first --out out/steady
scripts/scaling add "8 cores" after COMMIT out/steady
scripts/scaling plot
```

![Crossings a block against load. On 8 cores work no longer falls past capacity. With faults it halves at load 3, and on 32 cores it falls by a quarter at load 9](../../docs/images/scaling-overload.svg)

Each mark is one run, and **a cross broke promise 3**. No other promise broke. [overload.csv](overload.csv) has the figures. The two builds ran in turn on each machine, which also ran the users and Keelchain.
The 8-core machines are five shared virtual ones, AMD EPYC with AVX-512, whose speed changed by up to half between runs. The faults are two cheating sequencers, and the leader killed every 7 blocks.
The 32 cores are an EPYC without AVX-512, with 400,000 wallets. Its "after" is a draft of `b1fe49c` with a slightly different door. The newer build also has savings of CPU that have nothing to do with overload.

**The aim is 90% of capacity, with no broken promise, at 1.5 and 3 times capacity. It is met on 8 cores with no faults, and missed at 3 times in the other two settings.** With faults, one run of three missed it at 1.5 times too.
We take as capacity what the lightest load carried, where the door had just begun to refuse.

| crossings a block | load | before (`40943b5`) | after (`b1fe49c`) | after, of capacity |
| --- | ---: | --- | --- | ---: |
| 8 cores | 1 | 1,333 and 1,429 | 1,417 and 1,473 | 100% |
| | 1.5 | 1,275 | 1,993 and 1,594 | 108% or more |
| | 3 | 1,232 and 316; **5,450 violations** in one | 2,684 and 1,432 | 97% or more |
| 8 cores, with faults | 1 | 1,192 and 786 | 1,456, 1,252 and 1,299 | 100% |
| | 1.5 | 807 and 587; **1,454** in one | 1,191, 1,185 and 1,244 | **82** to 96% |
| | 2 | 862 and 113; **88 and 7,574** | 1,098 and 1,014 | **75 and 78%** |
| | 3 | 277, 149 and 267; **7,988 to 28,870** | 580, 624 and 641; **336 to 14,382** | **40 to 50%** |
| 32 cores | 3 | | 4,508 | 100% |
| | 5 | 4,847 | 4,926 | 109% |
| | 9 | 2,849 | 3,359 | **75%** |

No node passed 700 MiB on 8 cores, or 1,070 on 32, in these runs of 40 blocks. Work can pass the capacity because crossings take the CPU that transfers and reads had.
On the slowest machines, drafts of this build still broke promise 3 at load 3 with no faults.

Transfers and heavy readers are refused first and withdrawals next, each with a time to try again. Deposits wait on Keelchain, at load 3 for 30 to 50 blocks, and with faults over a third of them were refunded.
[The journal](../no-cliff.md) has the causes and what is left, and [earlier runs](overload-first.csv), among them load 10 on ten machines.

### The peak, with and without lenders

At `e91f9c0`, in the release profile, on a 32-core AMD EPYC of family 25 with no AVX-512. All six runs passed. The host was busier during seeds 2 and 3.

| seeds 1, 2, 3 | `peak` | `fast-peak` | our aim |
| --- | --- | --- | --- |
| Mean wait until a deposit is spendable, blocks | 7, 7, 7 | 2.73, 2.73, 2.73 | 3.2 with lenders |
| Slowest 1% of withdrawals, blocks | 2, 2, 2 | 2, 2, 2 | 3 |
| Withdrawals paid in the next block | 62%, 61%, 61% | 63%, 62%, 62% | |
| Median fee of a withdrawal, units | 4,341, 4,339, 4,313 | 4,355, 4,356, 4,342 | 5,000 |
| Vbytes a crossing | 103.6, 103.8, 104.1 | 105.8, 106.5, 106.4 | |
| CPU a crossing, ms | **14.2, 16.1, 16.3** | 15.4, 16.2, 17.6 | 10 |
| Most coins fronted | **12,412, 12,606, 11,719** | 16,559, 16,300, 16,121 | 11,000 |

Both of the last two miss our aim. They are also above older builds' figures, which were not timed alternately with these. `fast-peak` kills the leader and three operators on the way.
The excess in coins fronted was [idle credit](../idle-credit.md). Curing it took a cut-down peak from 12,300 or more to 9,300 or less.

### Five times the peak on one machine

**It fails.** `scenarios/five-times-peak.toml` was run alternately at two commits, on seed 1 and in the release profile, on an idle 32-core AMD EPYC of family 25 with no AVX-512. All six runs missed its limits.

| three runs each | `4caaad1` | `9d9289d` | limit |
| --- | --- | --- | --- |
| Broken promises | 170,323, 173,204, 145,048 | **0, 0, 0** | 0 |
| Crossings a block | 227, 1,012, 1,496 | 4,680, 4,711, 4,865 | at least 7,200 |
| Slowest 1% of deposits, blocks | 44, 48, 45 | 13, 13, 12 | 8 |
| Slowest 1% of withdrawals, blocks | 31, 43, 44 | 10, 10, 10 | 3 |
| Slowest 1% of confirmations, s | 18.9, 41.4, 51.8 | 4.9, 7.1, 3.8 | 1 |
| Requests refused | 119,270, 151,505, 138,850 | 570,369, 588,171, 512,651 | 0 |
| CPU a crossing, ms | 77.7, 31.2, 32.8 | 12.2, 12.6, 11.6 | |
| Largest node, MiB | 2,173, 2,717, 2,127 | 1,645, 1,709, 1,616 | our aim is 1,536 |

The new build turns the excess away and carries 3.1 times the peak, where the old one collapsed. CPU bounds it: at 12 ms a crossing, that is 29 of the 32 cores (derived). `--capacity` has not been run.

**With less work for operators it still fails.** They now [share the checking of signatures](../attestations.md) and [keep no trie](../no-trie.md). `40943b5` and `47fae4f`, which also has other work, were run alternately on
the same kind of machine, in the release profile. Both scenarios were cut to 30 blocks and a drain of 12, which leaves claims unfinished. None of the twelve runs broke a promise.

| three runs each | `40943b5` | `47fae4f` | limit or aim |
| --- | --- | --- | --- |
| `five-times-peak`: crossings a block | 4,392, 4,675, 4,467 | **4,411, 5,428, 5,776** | at least 7,200 |
| CPU a crossing, ms | 13.0, 12.3, 13.0 | 10.5, 9.0, 8.7 | |
| Slowest 1% of deposits, blocks | 13, 12, 13 | 11, 10, 9 | 8 |
| Slowest 1% of withdrawals, blocks | 11, 9, 10 | 10, 7, 7 | 3 |
| Slowest 1% of confirmations, s | 6.7, 6.0, 10.1 | 4.3, 3.1, 1.9 | 1 |
| Requests refused | 302,707, 283,276, 285,889 | 236,569, 184,275, 116,002 | 0 |
| Largest operator and sequencer, MiB | 1,330 and 1,557 | 853 and 1,528 | 1,536 |
| `peak`: CPU a crossing, ms | 16.8, 16.4, 16.5 | **12.8, 12.7, 12.7** | 10 |
| of which operators, s | 488, 482, 478 | 331, 335, 328 | |
| and sequencers, s | 254, 240, 249 | 238, 227, 235 | |
| Largest operator, MiB | 428 | 331 | |
| Seconds that a pair of runs waited for the host | 93, 58, 107 | 126, 44, 20 | |

So a crossing costs 23% less at the peak, and the overloaded bridge carries 2.9 to 3.9 times the peak. Its worst run, on the busiest host, is no better than the old build's. Those are not loads that pass: `--capacity` has still not been run.
CPU bounds it, with operators on 17 cores, sequencers on 8, and the users and Keelchain on 3.5. [Over half of an operator is now signing](../no-trie.md#what-is-left).

### Operators

![Cost against operators: CPU grows in proportion, and block space doesn't](../../docs/images/scaling-operators.svg)

**Each operator adds about a quarter of a millisecond to a crossing, and almost no block space**: 16 times the operators cost 1.6% more vbytes. Each follows Quay and signs every deposit, so its own work
changes little, from 0.24 ms a crossing among 10 to 0.32 among 160. Only with 10 is the whole under our aim of 10 ms.

All five passed, but 160, the most that a roster holds, has no margin at 2-second blocks. The median deposit took 8 blocks instead of 7, and a watcher took 65 MiB against our aim of 64. A trial of it on
an earlier build **failed**, with a p99 deposit wait of 9 blocks and a clean audit.

### Wallets

![Cost against wallets: memory grows, and little else](../../docs/images/scaling-wallets.svg)

**Wallets cost memory**: about 230 bytes each, in every sequencer and operator. That passes 1 GiB near 3,000,000, or near 1,300,000 after a long run (both derived). A hundred times the wallets took 30% more CPU. All four passed.
[Smaller accounts](../cpu-a-crossing.md#the-state-the-trie-and-the-build) have since taken a sequencer with 4,000,000 wallets from 1,275 MiB to 1,134, in a 30-block run of each.

### Watchers

![Cost against watchers: nearly flat up to 948](../../docs/images/scaling-watchers.svg)

**Watchers are nearly free.** 948 of them add 2.7 ms to a crossing, and nothing that we could measure to the sequencers and operators. Above 24 they share out the graphs, so that all of them together
keep about 24 copies; 948 full mirrors were not tried. All five passed.

## The peak with shipped settings, before and after the fixes of January 2027

`peak.toml` cut to 30 blocks, the two builds in turn, on a 32-core EPYC without AVX-512 that ran nothing else, though its host was shared. bb0feab3's harness was given `flush = "lazily"`, which is what its ceremony wrote.

| seed | CPU a crossing, ms: bb0feab3 | 50b96072 | confirmation p99, ms: bb0feab3 | 50b96072 | seconds that the cores waited for their host |
| --- | ---: | ---: | ---: | ---: | --- |
| 7101 | 18.7 | 17.4 | 524 | 470 | 1 and 1 |
| 7102 | 17.1 | 19.5 | 491 | 551 | 1 and 16 |
| 7103 | 19.4 | 21.1 | 944 | **1,060: failed** its limit of 1,000 | 228 and 261 |

The median is 5% higher, and the ranges overlap. Followers now flush every block and requests carry an expiry; neither was measured alone here. Every other limit held in all six runs.

The whole of `peak.toml` passed at 50b96072 on seed 7201, on another 32-core EPYC: 180,167 crossings at 16.0 ms each, p99 waits of 7 blocks in and 2 out, and a confirmation p99 of 545 ms.

## At 100 times the peak

This supposes real 10-minute blocks, each with 50,000 deposits and 100,000 withdrawals. The first row was [seen](#load), at 2-second blocks. The rest is worked out from measured figures and the code's constants.

| gives way at | what | why, and what would move it |
| ---: | --- | --- |
| 5 to 6.5 times | **Keelchain's block** | A million vbytes hold 9,790 crossings, or 7,830 if strangers take a fifth; the runs levelled off at about 9,700. 99 of a crossing's 102.2 vbytes are the users' own inputs and outputs, so no work on the bridge helps. Only crossings that never touch Keelchain would, such as a depositor paying a withdrawer directly. |
| 20 times | The lanes | [191 lanes](../spare-lanes.md) take up to 19,855 withdrawals a block. 100 times needs five times as many. |
| 10 or 90 times | Operators' coins | The scenarios give them a million in all. With production's timeouts they are [owed](../early-repayment.md#what-it-saves) 95,000 coins for each multiple of the peak, or 11,000 while all agree to repay at once. |
| 33 times | One block's facts | They name at most 16,384 new deposits and 32,768 spent outputs, and a deposit's spend is named twice: when mined and when buried. |
| tens of times | Memory | The state is all in memory, with 288 blocks of finished crossings: 43 million at 100 times. At the peak a long run adds 340 MiB to a node, so that is some 35 GiB, and 40,000,000 wallets are 9 more. They would have to move to disk. |
| not yet | The CPU | 250 crossings a second is what `peak.toml` plays at a third of its load, which takes all 64 nodes about 10 cores. |
