# Before and after the redesigns

Release 0.3.0 (`2212981f`) against `6fc251fd`, which has pair keys, few claimants, light operators, request streams, pipelined views, growing batches, stakes from fees, resting and locks.

Each was built with `cargo build --release --locked -p ferry`, and ran with the shipped settings on a virtual 32-core EPYC that ran nothing else, with its folders in memory.
They took turns, old first, with no warm-up. A turn played [the peak cut to 30 blocks](../../docs/reference/performance.md#method) and then `quay-alone`, on one seed. These are all the runs. None broke a promise or left work unfinished.

The host had other tenants. "Withheld" is how long the machine's cores waited for the host's during a whole turn, which used about 1,600 s of CPU. **Only seed 7303 was quiet for both builds.**

## The peak, cut to 30 blocks

| | old, 7301 | new, 7301 | old, 7302 | new, 7302 | old, 7303 | new, 7303 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Withheld, s | 304 | **2,778** | 471 | 6 | 2 | 21 |
| Verdict | passed | **failed** | passed | passed | passed | passed |
| CPU a crossing, ms | 13.77 | 24.26 | 16.43 | 11.38 | 12.99 | 12.13 |
| Sequencers' CPU, s | 192 | 570 | 237 | 281 | 183 | 297 |
| Operators' | 420 | 450 | 492 | 224 | 397 | 245 |
| Watchers' | 7.5 | 17.0 | 10.2 | 6.9 | 7.4 | 7.0 |
| Crossings | 45,011 | 42,718 | 44,988 | 44,988 | 45,264 | 45,264 |
| vbytes a crossing | 105.7 | 107.3 | 105.2 | 106.3 | 105.3 | 106.3 |
| Waits in and out, p99, blocks | 7, 2 | **13, 6** | 7, 2 | 7, 2 | 7, 2 | 7, 2 |
| Confirmation's median, ms | 224 | 1,482 | 265 | 211 | 218 | 222 |
| Its p99 | 407 | **7,546** | 471 | 400 | 401 | 412 |
| Longest stall, ms | 350 | 4,177 | 379 | 422 | 319 | 375 |
| Refused | 0 | **9,067** | 0 | 0 | 0 | 0 |
| Blocks of drain | 18 | 53 | 18 | 49 | 18 | 50 |
| Claims repaid | 57 | 36 | 62 | 67 | 62 | 65 |
| `claimed_coins_share` | | 0.880 | | 0.937 | | 0.978 |
| Largest sequencer, MiB | 619 | 730 | 636 | 580 | 645 | 582 |
| Operator | 540 | 526 | 540 | 436 | 512 | 440 |
| Watcher | 52 | 47 | 52 | 49 | 53 | 50 |

A crossing's CPU is 0.88 of the old by the medians, and 0.93 in the quiet pair. The aim was 0.45. The new median is under the old range, by less than that range's width.
Operators save about 150 s, and sequencers give back over 110 of it: [JM1](../bugs/JM1-sequencers-take-more-cpu.md).

The old build met no host as bad as the failed run's, so these runs don't say which build bears one better. The cut drops the file's lower limits, so the share's 0.9 was not enforced.

## Quay alone

| | old, 7301 | new, 7301 | old, 7302 | new, 7302 | old, 7303 | new, 7303 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Verdict | **failed** | **failed** | passed | passed | passed | passed |
| Confirmation's median, ms | 349 | 1,100 | 354 | 293 | 312 | 289 |
| Its p99 | **5,784** | **7,773** | 631 | 445 | 462 | 440 |
| Longest stall, ms | 1,918 | **2,092** | 631 | 370 | 322 | 331 |
| Refused | **141,688** | **155,566** | 0 | 0 | 0 | 0 |
| The wiped leader's rebuild, s | 16.7 | 14.6 | 9.6 | 8.7 | 8.7 | 7.2 |
| Sequencers' CPU, s | 511 | 584 | 550 | 551 | 477 | 530 |
| The four operators' | 59 | 106 | 67 | 105 | 57 | 101 |
| Largest sequencer, MiB | 781 | 961 | 665 | 793 | 672 | 786 |
| Operator | 495 | 588 | 463 | 509 | 450 | 503 |

An earlier run with request streams, on a busy host, had a p99 of 2.9 s, which looked like a regression. Here both builds failed on the same seed, while the host withheld CPU, and the new one was no slower on the others.
That seed was not played on a quiet host, so the host is the likely cause and not a proven one. The new build does take more CPU and memory.

## A rush of deposits

There was time for one run of `deposit-rush`, of the new build, on seed 7303 and a quiet host. **It passed.** The old build was not run beside it; `e57be100` [failed twice](speed-2027-01.md#the-final-figures-at-e57be100).

| | |
| --- | --- |
| Deposits minted, and requests refused | 31,369, and 0 |
| Waits in and out, p99, blocks | 7 and 2 |
| Confirmation's median and p99, and the longest stall, ms | 284, 618 and 563 |
| A crossing | 14.2 ms of CPU, and 169.8 vbytes. Seven in ten crossings are deposits. |
| CPU of sequencers, operators and watchers, s | 354, 260 and 4.8 |
| Their largest processes, MiB | 789, 703 and 50 |
| Blocks of drain, and `claimed_coins_share` | 51, and 0.906 |

## Builds

The new `ferryd` is 106.8 MB, or 81.2 stripped. `ferry` built in 237 s before and 153 s after, once each, but the first build also fetched the packages.

## Not run

`operator-gone`, two more seeds of `deposit-rush`, and the whole peak of 120 blocks.
