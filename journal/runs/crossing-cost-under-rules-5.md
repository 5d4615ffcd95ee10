# After the cuts: the peak, an absent operator, and faults

Each program was built with `cargo build --release --locked`, and ran with the shipped settings on a virtual 32-core EPYC that ran nothing else. Scenarios kept their folders in memory.
The host had other tenants. "Withheld" is how long the machine's cores waited for the host's during a whole turn. These are all the runs on that machine, and none that made a report broke a promise.

## The peak, cut to 30 blocks

Release 0.3.0 (`2212981f`) and `f0d63063` took turns, old first, on seeds 8301 to 8303. In its turn the new build then played the same seed with operator 0, a full one, dead from the start. All nine runs passed and refused nothing, with waits of 7 blocks in and 2 out.

| | 0.3.0 | new | new, one operator dead |
| --- | --- | --- | --- |
| Withheld, s | 1, 2, 72 | 3, 8, **371**, with the next column | |
| CPU a crossing, ms | 14.36, 13.42, 13.98 | 8.50, 8.74, 9.99 | 8.56, 8.67, 10.25 |
| Sequencers' CPU, s | 203, 188, 198 | 222, 228, 260 | 225, 229, 266 |
| Operators' | 435, 411, 423 | 155, 161, 181 | 154, 157, 185 |
| vbytes a crossing | 105.4, 106.0, 105.9 | 105.9, 106.0, 106.2 | 105.9, 106.1, 106.2 |
| Confirmation's p99, ms | 420, 399, 418 | 441, 452, 491 | 447, 450, 479 |
| Blocks of drain | 18, 18, 18 | 55, 49, 48 | 49, 49, 49 |
| Claims repaid | 59, 60, 61 | 52, 47, 50 | 48, 48, 51 |
| `claimed_coins_share` | | 1, 1, 1 | 1, 1, 1 |
| Largest sequencer, operator and watcher, MiB | 655, 516, 54 | 581, 423, 49 | 599, 440, 49 |

**A crossing takes 0.62 of 0.3.0's CPU by the medians, and 0.71 in the worst pair. The aim was 0.45.** [Before the cuts](redesigns.md) it took 0.88.
Most of that step is the benchmark's own: it now [mines 29 blocks of its drain ahead of their time](../operator-cpu.md), which saves about 90 of the 150 s (derived). 0.3.0's drain has no such blocks.
The new build also repays fewer claims within a run, since small credit now waits for a lot. That work is put off, and isn't in its figure.

The dead operator changed the CPU by +0.7, −0.8 and +2.6%, and the bytes by under 0.1%.

## `operator-gone`

Seeds 8101 to 8103, at production's timeouts. The two builds ran in different hours.

| | 0.3.0 | `e8f66026` |
| --- | --- | --- |
| Withheld, s | 2, **2,172**, 20 | 1, 3, 2 |
| Verdict | **failed** all three | passed all three |
| vbytes a crossing, of 110 | **123.5, 124.8, 123.5** | 104.8, 105.2, 104.7 |
| Median repayment, of 20 blocks | **21**, 18, **25** | 13, 13, 13 |
| Its p99 | 151, 51, 151 | 135, 121, 115 |
| Waits in | 7, **13**, 7 | 7, 7, 7 |
| Waits out | 2, **5**, 2 | 2, 2, 2 |
| Refused | 0, **17,753**, 0 | 0, 0, 0 |
| CPU a crossing, ms | 17.6, 21.0, 17.8 | 8.8, 9.1, 8.7 |
| `claimed_coins_share` | | 0.963, 0.964, 0.970 |

The new build hurried about 134 of its 160 blocks of drain. `04f7b154`, which hurried none, was first given the same seeds and cut off at 420 s, before any report.

## Five times the peak, cut to 16 blocks

At `ceaf919f`. The cut is too short for a verdict, and 0.3.0 was not run beside it.

| seed | 8111 | 8112 | 8113 |
| --- | ---: | ---: | ---: |
| Withheld, s | **328** | 80 | 1 |
| Crossings a block, of at least 7,200 | **6,150** | 7,449 | 7,493 |
| Refused | 0 | 0 | 0 |
| Waits in and out | **10, 4** | 8, 2 | 7, 2 |
| Confirmation's p99, of 1,000 ms | **3,810** | **1,008** | 874 |
| CPU a crossing, ms | 6.8 | 5.9 | 5.3 |

On the quiet host, sequencers took 19 core-seconds a block at first and 24 at the end, and operators 9 and 15. With the users and Keelchain that is 45 of the machine's 64.

## Faults

`f0d63063`, four scenarios at a time, each on 8 cores of its own, on seeds 8200 to 8223. At most 20 s were withheld in a turn.

| scenario | passed | |
| --- | --- | --- |
| `bad-week` | 6 of 6 | Deposits waited 9 or 10 blocks, against 12 |
| `claim-storm` | 3 of 3 | Challenges had 23 blocks to spare |
| `handoff-reorgs` | 3 of 3 | The longest withdrawal took 6 blocks |

On another machine, whose host took over 40% of its CPU, both forms of `bad_week` **failed** on the same commit ([U41](../bugs/U41-tests-that-fail-under-load.md)).

In a later turn, with 249 s withheld, `bad-week` passed twice more (waits of 8 and 9), and twice on slow disks (9 and 9).

## `deposit-rush`, and two runs with no verdict

`f0d63063` passed `deposit-rush` on seeds 8405, 8415 and 8425. It refused nothing, with waits of 7 in and 2 out, confirmations' p99s of 627, 647 and 623 ms, and 11.6 to 12.6 ms a crossing.

The whole `five-times-peak` (seed 8416) and `full-house` (8427) were each played once. They were cut off after 230 and 190 s, for want of time and before any report.
