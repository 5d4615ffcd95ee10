# The speed targets before the release

An independent test. Each program was built with `cargo build --release --locked`, and ran with the shipped settings on a virtual 32-core EPYC that ran nothing else, with its folders in memory.
The host had other tenants. "Withheld" is how long the machine's cores waited for the host's during a whole turn, which may hold several runs. Waits are p99s in blocks, in and out.
These are all the runs on that machine. `e03e32db` is the release's code, and `e6cd25b7` differs from it only in documents.

## The peak, cut to 30 blocks

0.3.0 (`2212981f`) and `e6cd25b7` took turns, old first, on seeds 9101 to 9103. All six runs passed and refused nothing, with waits of 7 and 2. The whole peak was not timed in turn, for want of time.

| | 0.3.0 | new |
| --- | --- | --- |
| Withheld, s | 2, 1, 10 | 26, **1,031**, 5, each with other runs |
| CPU a crossing, ms | 13.97, 13.06, 14.02 | 8.75, 8.33, 8.32 |
| Sequencers' CPU, s | 195, 182, 199 | 232, 221, 221 |
| Operators' | 423, 397, 428 | 154, 147, 150 |
| vbytes a crossing | 106.2, 106.3, 105.0 | 106.5, 106.6, 105.3 |
| Confirmation's p99, ms | 410, 400, 408 | 431, 430, 428 |
| Blocks of drain | 18, 18, 18 | 56, 49, 49 |
| `claimed_coins_share` | | 1, 1, 1 |
| Largest sequencer, operator and watcher, MiB | 636, 522, 50 | 585, 420, 48 |

**A crossing takes 0.60 of 0.3.0's CPU by the medians, and 0.64 in the worst pair. The aim was 0.45** ([JM1](../bugs/JM1-sequencers-take-more-cpu.md)). It takes 0.3 vbytes more on each seed.

## An absent operator

In the same cut of the peak, operator 17, a light one, is killed at block 3. Operators take turns to sign Sweeps, so it is a signer when it dies, but not necessarily of a plan under way.

| seed | commit | withheld, s | CPU a crossing, ms: all up, then one dead | vbytes | confirmation's p99, ms |
| --- | --- | ---: | --- | --- | --- |
| 9102 | `e6cd25b7` | **1,031** | 8.33, **12.83** | 106.6, 106.5 | 430, **1,170**, which **failed** |
| 9221 | `e03e32db` | 21 | 8.91, 8.61 | 106.3, 106.1 | 430, 430 |
| 9222 | `e03e32db` | 21 | 8.43, 8.12 | 106.2, 105.9 | 429, 422 |

On a quiet host the dead operator cost nothing: 3 to 4% less CPU, and no more bytes. We put the first pair down to the host, though it reports only a whole turn's wait. A dead full operator was [timed earlier](crossing-cost-under-rules-5.md#the-peak-cut-to-30-blocks).

| scenario | commit | seed | withheld, s | result |
| --- | --- | --- | ---: | --- |
| `operator-gone` | `e6cd25b7` | 9112 | 5 | Passed: 104.9 vbytes, waits of 7 and 2, a median repayment of 13 blocks, and a `claimed_coins_share` of 0.972 |
| `deposit-rush` | `e6cd25b7` | 9111 | 1,031 | Passed: waits of 7 and 2, and confirmations of 565 ms |
| `outflow-all-up` | `59c5cdb0` | 9026 | 219 | Passed: 473,500 coins repaid in 100 blocks |
| The same, for 200 blocks | `59c5cdb0` | 9021 | 219 | Passed: 927,000 coins |
| `outflow-one-away` | `59c5cdb0` | 90210 | 219 | Passed: 929,500 coins, and all 4,815 withdrawals paid within 2 blocks |
| `outflow-one-away` | `372347f6` | 9048 | 10 | Passed: 922,500 coins, and all 4,849 paid within 2 blocks |

So with one away the vault pays 99.5 to 100% of what it does with all up, against an aim of 90%. All of them paid whatever was offered, so this is not the vault's limit. They had 4 or 6 cores each.

## Five times the peak

| scenario | commit | seed | withheld, s | verdict | crossings a block, of 7,200 | waits | confirmation's median and p99, ms | CPU a crossing, ms |
| --- | --- | --- | ---: | --- | ---: | --- | --- | ---: |
| `five-times-peak` | `75e31bc7` | 9001 | 1 | **Failed** | 7,552 | 8, 2 | 411, **1,154** | 5.73 |
| The same, logging each block's stages | `372347f6` | 9031 | 2 | Passed | 7,485 | 8, 2 | 343, 931 | 5.67 |
| `full-house` | `75e31bc7` | 9002 | 18 | Passed | 7,325 | 8, 2 | 427, 1,043 | 6.18 |
| `five-times-peak` | `e03e32db` | 9231 | **1,100** | **Failed** | **6,385** | **14, 6** | 1,771, **5,903** | 7.02 |
| `full-house` | `e03e32db` | 9232 | The same turn | Passed | 7,502 | 8, 2 | 377, 1,056 | 6.24 |
| `five-times-peak` | `e03e32db` | 9233 | **285** | **Failed** | 7,884 | **10, 4** | 992, **3,062** | 6.35 |

Seed 9231 refused 146,419 requests, and the others none. No promise broke. **The release's code has no pass of `five-times-peak`**, and no run of it on a quiet host, so these don't rule out a loss since `372347f6`.
The limits on the p99 are 1,000 ms and, for `full-house`, 1,500. Deposits have no block to spare.

One more run of `e03e32db` (seed 9801) was on another machine, beside the end of other work, with 217 s withheld. It was stopped at block 45 for want of memory, so it has no verdict. But it had fallen behind, with over 20,000 requests open.

## Faults

**`bad-week` passed ten times in ten** at `e03e32db`, on seeds 9201 to 9210. They played up to four at a time, each on 8 cores of its own, with 41, 69 and 2 s withheld.
Deposits waited 8 or 9 blocks against 12, and the slowest withdrawal 3. Nothing was refused or refunded, and no stall lasted over 458 ms.

| scenario | commit | seed | withheld, s | result |
| --- | --- | --- | ---: | --- |
| `blips`, cut to 500 blocks, on 4 cores | `59c5cdb0` | 9023 | 219 | Passed, with a `left_out_blocks_max` of 0 |
| `rolling`, with 15-second blocks, on 8 | `59c5cdb0` | 9024 | 219 | **No verdict**: cut off after 540 s, in its drain, with 7 claims open |
| `thin-capital`, on 16 | `e03e32db` | 9211 | 2 | Passed: waits of 7 and 2, and at most 12,238 coins fronted |
| `bribed-miners`, on 8 | `372347f6` | 9050 | 10 | Passed: 779 false claims matured, and none was repaid |
| `bank-run` | `372347f6` | 9033 | **1,658** | Passed: 155,249 paid, none refused, and waits of 7 and 2 |
| `bank-run-one-honest` | `372347f6` | 9034 | **1,658** | **Failed**: 58,567 paid of 140,400, 102,410 refused, and a median confirmation of 3.1 s. The slowest withdrawal took 10 blocks |
| `bank-run-one-honest` | `e6cd25b7` | 9110 | 26 | Passed: 155,358 paid, none refused, and the slowest in 3 blocks |

The failure may be [NR2](../bugs/NR2-an-overload-passes-for-a-stall.md) on a starved machine. The whole of `blips` and of `rolling` is longer than the 15 minutes that a run could have.

## A young bridge

At `372347f6`, side by side on 4 cores each, with 10 s withheld. None refused a request in `young`.

| `young` | seed 9041 | 9042 | 9043 | limit |
| --- | ---: | ---: | ---: | ---: |
| vbytes a crossing | **197.5** | **200.7** | 189.6 | 195 |
| A withdrawal's median fee, units | **5,901** | 5,294 | **5,533** | 5,500 |
| Paid in the next block | 98% | 98% | 99% | 85% |
| Waits | 8, 2 | 8, 2 | 7, 2 | 8, 3 |
| Unfinished | 0 | **5** | 0 | 0 |

**All three failed**: [NB2](../bugs/NB2-young-misses-on-new-seeds.md).

`young-growth`, cut to 1,150 blocks (seed 9047), **failed** too, with two lots not yet taken at the end. It had 75 lots where full ones would be 54, and right books. Its operators' profit was not read.

| `overtaken` | 9025, at `59c5cdb0` | 9044 | 9045 | 9046 |
| --- | ---: | ---: | ---: | ---: |
| Offered | 760 | 759 | 784 | 785 |
| Paid | 704 | 688 | 693 | 690 |
| The slowest, blocks | 8 | 11 | 10 | 10 |

All four passed, with no withdrawal late, overtaken or reclaimed. They paid 88 to 93% of those offered, against an aim of 85%.

## Size

| scenario | commit | seed | withheld, s | result |
| --- | --- | --- | ---: | --- |
| The whole peak, with 160 operators | `75e31bc7` | 9003 | 12 | Passed: waits of 7 and 2, confirmations of 477 ms, and 16.1 ms a crossing |
| `thousand` | `59c5cdb0` | 9011 | 132 | Passed: the largest watcher took 50 MiB, against 64 |
| `ten-million-light`, on 8 cores | `372347f6` | 9049 | 10 | Passed. A light operator took **1,024** MiB at block 0, **286** at block 5, and then 143 to 183, against an aim of 256 |

## Distance, and Quay's capacity

| scenario | commit | seed | withheld, s | result |
| --- | --- | --- | ---: | --- |
| `worst-two-hours` | `75e31bc7` | 9004 | 4 | Passed: waits of 9 and 2, confirmations of 1,488 ms, and a stall of 1,423 against 1,500. The slowest deposit took 22 blocks |
| `lost-region` | `59c5cdb0` | 9012 | 16 | Passed: a stall of 1,296 ms, and confirmations of 4,276 |
| The same, with BBR | `59c5cdb0` | 9013 | 16 | Passed: 617 and 1,494 |
| `quay-alone --load 1.5` | `59c5cdb0` | 9015 | 132 | **Failed**: confirmations of 1,946 ms against 1,000, with none refused |

`overload/crashes-and-cheats.toml`, with `--users-first`:

| commit | seed | load | withheld, s | crossings a block | refused | slowest verdict, s | violations |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `59c5cdb0` | 9016 | 4.5 | 243 | 6,734 | 0 | 1.1 | 0 |
| `59c5cdb0` | 9017 | 9 | 243 | 5,243, or **78%** | 625,537 | **13.8** | **12** |
| `372347f6` | 9017 | 9 | 269 | 5,631, or **84%** | 570,562 | **14.2** | 0 |

Both miss the aims of 90% and 10 s. The violations are [NB1](../bugs/NB1-a-receipt-not-yet-made-called-lost.md). Their record was not kept, and only three of them were read. The seed was played again to get one, and its pass clears nothing.

## Not run

`idle`, `ten-times-transfers`, `far-apart`, `worst-two-hours` over links that lose packets, `bad-week` on slow disks, `claim-storm`, `handoff-reorgs` and `captured-quay`.
