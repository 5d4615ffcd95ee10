# Speed in January 2027

Every timed run of the work on CPU, withdrawals and deposits, failures included. Each set had a fresh virtual machine to itself: 32 cores of an AMD EPYC without AVX-512, on a shared host.
It ran all the nodes, Keelchain and the users, from a `--release` build.

## The peak, old and new in turn

**A crossing went from 19.8 ms of CPU to 16.7, by the medians. The aim was half, and [it is missed](../cpu-a-crossing.md#every-cost-against-its-floor).**

```sh
sed -e 's/= 120$/= 30/; /^\[expect_min\]/,$d' scenarios/peak.toml > peak30.toml
cargo run --release -- bench peak30.toml --seed 8401 --out out/peak30
```

The release `bb0feab3` was built with `Flush::Lazily` for `Flush::Rarely` in `testing/harness/src/bridge/layout.rs`, so that both have the shipped setting.
The runs are in order. All passed, with nothing refused, no promise broken and a withdrawals' p99 of 2 blocks.

| commit | seed | ms a crossing | CPU seconds: operators, sequencers, watchers | Keelchain, users | deposits' p99, blocks | confirmation: median, p99, ms | largest operator, sequencer, MiB | cores waited for the host, s |
| --- | --- | ---: | --- | --- | ---: | --- | --- | ---: |
| `bb0feab3` | 8401 | 21.2 | 607, 327, 18 | 40, 61 | 8 | 323, 610 | 440, 543 | 193 |
| `7c096329` | 8401 | 16.7 | 495, 239, 18 | 20, 32 | 7 | 277, 560 | 521, 631 | 13 |
| `bb0feab3` | 8402 | 19.8 | 572, 299, 18 | 34, 59 | 7 | 295, 536 | 435, 526 | 128 |
| `7c096329` | 8402 | 18.2 | 524, 269, 25 | 22, 34 | 8 | 323, 913 | 540, 663 | 222 |
| `bb0feab3` | 8403 | 19.7 | 577, 288, 23 | 33, 57 | 8 | 304, 762 | 447, 547 | 68 |
| `7c096329` | 8403 | 14.7 | 437, 210, 15 | 18, 28 | 7 | 254, 500 | 512, 646 | 1 |

Every new run is below every old one. But the cost follows the last column, and two of the new runs had the quietest host, so **15% may overstate the gain**. The two runs with the busiest host differ by 14%.
Keelchain and the users, which the figure leaves out, fell by over two fifths. **Memory rose by about a fifth.**

## Quay alone

`quay-alone.toml`: 30,000 transfers a second, through the loss of a leader and its disk. No promise broke.

| commit | seeds 8201, 8202 and 8203 | confirmation p99, ms |
| --- | --- | --- |
| `bb0feab3` | **Failed**: refused 406,446, 394,737 and 401,744 | 2,158, 1,930, 1,953 |
| `4e4fe3dc` | Passed all three | 704, 694, 631 |

## One run of each target, at `2f738d6d`

No promise broke in any.

| scenario | seed | result |
| --- | --- | --- |
| `peak`, cut to 30 blocks | 8301 | 16.8 ms a crossing. The largest operator took 523 MiB, and the largest sequencer 646. |
| `five-times-peak`, cut to 20 blocks | 8302 | **Failed**: 5,607 of 7,500 crossings a block, 164,732 requests refused, and waits of 15 and 5 blocks. 11.7 ms a crossing, and 1,556 and 1,792 MiB. |
| `bank-run` | 8303 | **Failed** one limit: the deposits' p99 was 11 blocks against 10, and that of their wait to be mined 10. Nothing refused, a withdrawals' p99 of 3 blocks, and a confirmations' of 1,487 ms. |
| `deposit-rush` | 8304 | **Failed**: the deposits' p99 was 11 blocks, and the confirmations' 2,338 ms. Nothing refused. Sequencers took 489 CPU seconds, and operators 513. |
| `quay-alone` | 8305 | Passed, with a p99 of 534 ms. |

## Overload with faults, at `c448185f`

```sh
taskset -c 0-7 target/release/ferry bench scenarios/overload/crashes-and-cheats.toml --users-first --load 2.1 --seed 8501 --out out/overload
```

At each load, seeds 8501, 8502 and 8503 ran **side by side**, on cores 0-7, 8-15 and 16-23, so they shared the machine's caches and disk. The loads ran in the order 0.7, 2.1, 1.05.
**No run broke a promise or left work unfinished.** Two deposits were refunded, at load 2.1 on seed 8502. No sequencer passed 729 MiB, and no operator 513.

| load | crossings a block | deposits | withdrawals | requests refused | slowest verdict, s | deposits' p99, blocks | slowest withdrawal, blocks | cores waited for the host, s |
| ---: | --- | --- | --- | --- | --- | --- | --- | ---: |
| 0.7 | 424, 474, 384 | 157, 186, 104 | 266, 288, 280 | 58,022, 54,629, 59,752 | 9.5, 7.7, 5.9 | 30, 30, 31 | 8, 7, 6 | **327** |
| 1.05 | 1,073, 1,275, 1,046 | 402, 416, 298 | 671, 859, 748 | 89,370, 76,072, 72,421 | 6.2, 4.9, 7.8 | 24, 22, 27 | 6, 5, 6 | 1 |
| 2.1 | 542, 515, 893 | 141, 171, 317 | 401, 344, 576 | 227,707, 259,435, 212,444 | **10.6**, 7.1, 4.8 | 45, 47, 44 | 8, 7, 5 | 2 |

We took 0.7 for the capacity, as on [another machine](../one-budget.md#results), and the other loads for 1.5 and 3 times it. But 0.7 was overloaded too, while the host was busy, so these runs don't show the capacity.
**The aim of keeping 90% of the work is missed**: load 2.1 carried 51, 40 and 85% of what 1.05 did. **One run of nine missed the aim of a verdict in 10 s.** The old build was not run here.

## The targets again, at `4d12aa8a`

No promise broke in the runs of this table.

| scenario | seed | result | cores waited for the host, s |
| --- | --- | --- | ---: |
| `bank-run` | 8601 | **Failed five limits**: 58,964 refused, 99,074 paid, and a p99 of 6 blocks for withdrawals, 12 for deposits and 5,469 ms for confirmations. Quay stalled for 3.5 s. | 89 |
| `bank-run` | 8602 | **Failed** on the deposits' p99, 11 blocks against 10 (to be mined, 10). None refused, 156,039 paid, and a p99 of 2 blocks and 1,040 ms. | 5 |
| `bank-run` | 8603 | **Failed** on the same, 11 (to be mined, 9). None refused, 155,930 paid, and a p99 of 3 blocks and 1,124 ms. An operator reached 963 MiB, and a sequencer 1,134. | 7 |
| `bank-run-one-honest` | 8604 | Passed. None refused, and 156,132 paid, the slowest in 4 blocks. 1,001 and 1,073 MiB. | 4 |
| `quay-alone` | 8605 | Passed, with a p99 of 557 ms. | 14 |
| `fast-peak` | 8607 | Passed. 44,624 of 44,824 fast deposits were advanced, and the mean wait was 2.76 blocks. 13.8 ms a crossing, 643 and 726 MiB, and at most 38.9 coins of stakes an operator. | 3 |

`overload/storm-begins` ran on seed 8606, and failed for unfinished work, as it always does. Its other figures, the count of violations too, were cut from the output that we kept. The build for a repeat ran out of time.

## The final figures, at `e57be100`

These are all the runs, in order, on one machine. `peak` was cut to 30 blocks and `bb0feab3` built as above. `five-times-peak` was cut by `sed 's/= 60$/= 20/'`.
None broke a promise or left work unfinished. **Bold figures failed a limit**; rows without one passed.

| scenario | seed | crossings a block | ms a crossing | vbytes | p99 in, out, blocks | confirmation: median, p99, ms | longest stall, ms | refused | sequencer, operator, watcher, MiB | cores waited for the host, s |
| --- | --- | ---: | ---: | ---: | --- | --- | ---: | ---: | --- | ---: |
| `peak` at `bb0feab3` | 9301 | 1,503 | 18.20 | 105.9 | 8, 2 | 268, 557 | 407 | 0 | 543, 434, 66 | 1 |
| `peak` | 9301 | 1,495 | 14.44 | 106.0 | 7, 2 | 235, 425 | 372 | 0 | 625, 518, 70 | 2 |
| `bank-run` | 9311 | 6,993 | 6.32 | 50.5 | 9, 3 | 490, 1,225 | 669 | 0 | 921, 823, 70 | 65 |
| `deposit-rush` | 9321 | 2,512 | 25.14 | 211.8 | **13**, **5** | 685, **4,657** | 1,952 | **7,343** | 947, 720, 69 | 124 |
| `far-apart` | 9331 | 3,062 | 12.17 | 110.2 | **11**, **5** | **687**, 1,176 | 941 | 0 | 850, 763, 69 | 36 |
| `five-times-peak` | 9341 | **5,446** | 12.41 | **112.9** | **18**, **7** | 1,287, **7,242** | 3,721 | **125,602** | 1,479, 1,312, 80 | 73 |
| `peak` at `bb0feab3` | 9302 | 1,508 | 18.10 | 106.2 | 7, 2 | 268, 519 | 403 | 0 | 546, 432, 68 | 33 |
| `peak` | 9302 | 1,503 | 13.91 | 106.2 | 7, 2 | 233, 424 | 352 | 0 | 613, 517, 69 | 20 |
| `thousand` | 9342 | 1,510 | 19.15 | 105.9 | 9, 3 | 257, 2,056 | 2,282 | 0 | 713, 594, **72.8** | 63 |
| `quay-alone` | 9343 | | | | | 338, 560 | 449 | 0 | 648, 496, 64 | 23 |
| `bank-run` | 9312 | 6,889 | 5.65 | 50.3 | 8, 3 | 508, 1,077 | 537 | 0 | 941, 845, 79 | 71 |
| `deposit-rush` | 9322 | 2,298 | 26.21 | 211.5 | **14**, **5** | 928, **4,753** | 1,698 | 0 | 1,006, 767, 67 | 143 |
| `far-apart` | 9332 | 3,063 | 12.84 | 110.2 | **11**, 4 | 564, 1,122 | 667 | 0 | 803, 759, 73 | 79 |
| `peak` at `bb0feab3` | 9303 | 1,498 | 19.16 | 105.8 | 8, 2 | 304, 854 | 567 | 0 | 541, 447, 66 | 145 |
| `peak` | 9303 | 1,480 | 14.38 | 105.5 | 7, 2 | 239, 441 | 371 | 0 | 634, 526, 68 | 35 |

- A crossing at the peak fell by 21%, both by the medians and in the one pair with a quiet host.
- **`deposit-rush` is worse than in its run at `2f738d6d`**, which had 11 blocks and 2,338 ms. The host was busy in both of these runs, and the builds were not timed in turn, so the cause is unknown.
- **`thousand` failed its limit of 64 MiB a watcher**, which once took [48](performance.md#the-three-benchmarks). `bb0feab3`'s watchers also pass 64 here, at the peak. The growth was not traced.
- `bank-run` paid 156,046 and 155,898 withdrawals. Its slowest 1% of deposits waited 6 and 9 blocks to be mined, which has no limit there.

We had decided to stop repeating a scenario after two failures. Time ran out before a third seed of `bank-run`, and before `fast-peak`, `three-continents`, `crowd` and `peak --load 3`.
