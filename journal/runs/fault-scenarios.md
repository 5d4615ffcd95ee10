# Runs of the fault scenarios

Each figure is of the commit that it names. Operators ran with [a cheaper flush setting than is shipped](performance.md).

## On five seeds

Every run of the five fault scenarios on the code of `75eb31a`, on five seeds each, from the [independent check](../../docs/internals/independent-check.md). All passed both checkers,
as the same 25 had at `38e7c09`. Each run had an 8-core virtual machine to itself. Waits and slack are in blocks.

    cargo run --release -- bench scenarios/bad-week.toml --seed 3 --out out/bad-week-3

| scenario | seed | result | broken promises | unfinished | minted | refunded | paid | reclaimed | deposit p99 | longest withdrawal | false claims mined | least slack |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bad-week | 1 | passed | 0 | 0 | 1,910 | 0 | 4,063 | 0 | 8 | 3 | 0 |  |
| bad-week | 2 | passed | 0 | 0 | 2,000 | 0 | 3,983 | 0 | 8 | 3 | 0 |  |
| bad-week | 3 | passed | 0 | 0 | 2,002 | 0 | 3,845 | 0 | 8 | 3 | 0 |  |
| bad-week | 4 | passed | 0 | 0 | 2,020 | 0 | 3,978 | 0 | 8 | 3 | 0 |  |
| bad-week | 5 | passed | 0 | 0 | 2,043 | 0 | 3,975 | 0 | 8 | 3 | 0 |  |
| captured-quay | 1 | passed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 780 | 34 |
| captured-quay | 2 | passed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 780 | 34 |
| captured-quay | 3 | passed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 780 | 34 |
| captured-quay | 4 | passed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 780 | 34 |
| captured-quay | 5 | passed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 780 | 34 |
| claim-storm | 1 | passed | 0 | 0 | 1,437 | 0 | 3,071 | 0 | 9 | 4 | 156,875 | 22 |
| claim-storm | 2 | passed | 0 | 0 | 1,483 | 0 | 2,989 | 0 | 9 | 7 | 156,827 | 22 |
| claim-storm | 3 | passed | 0 | 0 | 1,523 | 0 | 2,929 | 0 | 14 | 7 | 156,690 | 15 |
| claim-storm | 4 | passed | 0 | 0 | 1,512 | 0 | 2,972 | 0 | 9 | 5 | 156,904 | 23 |
| claim-storm | 5 | passed | 0 | 0 | 1,539 | 0 | 2,916 | 0 | 9 | 4 | 156,848 | 23 |
| handoff-reorgs | 1 | passed | 0 | 0 | 1,280 | 0 | 3,071 | 0 | 11 | 6 | 0 |  |
| handoff-reorgs | 2 | passed | 0 | 0 | 1,313 | 0 | 2,989 | 0 | 11 | 7 | 0 |  |
| handoff-reorgs | 3 | passed | 0 | 0 | 1,341 | 0 | 2,929 | 0 | 11 | 7 | 0 |  |
| handoff-reorgs | 4 | passed | 0 | 0 | 1,320 | 0 | 2,972 | 0 | 11 | 7 | 0 |  |
| handoff-reorgs | 5 | passed | 0 | 0 | 1,355 | 0 | 2,916 | 0 | 11 | 6 | 0 |  |
| lights-out | 1 | passed | 0 | 0 | 840 | 597 | 1,615 | 1,456 | 10 | 5 | 0 |  |
| lights-out | 2 | passed | 0 | 0 | 817 | 666 | 1,628 | 1,361 | 10 | 5 | 0 |  |
| lights-out | 3 | passed | 0 | 0 | 861 | 662 | 1,728 | 1,201 | 10 | 4 | 0 |  |
| lights-out | 4 | passed | 0 | 0 | 847 | 665 | 1,650 | 1,322 | 11 | 13 | 0 |  |
| lights-out | 5 | passed | 0 | 0 | 848 | 691 | 1,655 | 1,261 | 11 | 4 | 0 |  |

- In `lights-out`, the last honest operator dies, and the 2 hours end with it. That excuses seed 4's wait of 13 blocks.
- **On 4 cores, `claim-storm` missed its limit once in two runs**, on earlier builds: 5 blocks of slack where 6 are demanded, and then 11. Nothing was stolen.
- **At `5974379`, five of the same 25 failed, and in four of those the vault was robbed.** In `claim-storm` the watcher was [crowded out at Keelchain's node](../claim-storm.md#crowded-out-at-the-node),
  which now [serves by turns and by fee](../swamped-node.md#what-was-measured). And `bad-week`'s deposits were a block over their limit on seed 3, on a machine that lost a fifth of its CPU time.

At `b983da6`, `first-light` passed on three seeds, at 135 to 139 vbytes a crossing and at most 330 MiB an operator. With a graph for each deposit
(`--set deposits_per_sweep=1`) it passed its one run on 32 cores, at 236 vbytes and 326 MiB.
Speed is in [performance.md](../../docs/reference/performance.md), and runs on several machines are in [several-machines.md](several-machines.md).

## The other scenarios on the final code

Each was run once at `75eb31a`, on seed 1, and **all passed**, with no promise broken and nothing unfinished. Those on several machines used [`--hosts`](../../docs/internals/hosts.md). Waits are in blocks.

| scenario | machines, and cores in all | crossings | deposit p99 | withdrawal p99, longest | Quay p99, ms | vbytes a crossing | CPU a crossing, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| smoke | 1, 8 | 201 | 7 | 3, 3 | 95 | 255 | 40.4 |
| first-light | 1, 8 | 2,991 | 7 | 2, 2 | 178 | 136 | 112.3 |
| lost-sequencer | 1, 8 | 371 | 8 | 3, 3 | 377 | 194 | 54.5 |
| committee-turns-over | 1, 8 | 2,843 | 7 | 3, 3 | 798 | 201 | 28.1 |
| peak | 4, 20 | 179,651 | 7 | 2, 2 | 476 | 103 | 9.6 |
| leader-and-three-die | 4, 20 | 90,070 | 7 | 2, 3 | 584 | 117 | 10.4 |
| thin-capital | 4, 32 | 224,430 | 7 | 2, 2 | 414 | 104 | 9.4 |
| operator-away | 4, 32 | 59,826 | 7 | 2, 2 | 412 | 123 | 11.4 |
| spoilt-rescues | 4, 32 | 59,826 | 7 | 2, 2 | 445 | 123 | 12.8 |
| thousand | 6, 48 | 90,070 | 8 | 2, 3 | 1,650 | 104 | 14.6 |
| five-times-peak | 10, 80 | 449,935 | 8 | 2, 2 | 708 | 102 | 6.8 |

`new-sequencers` is not among them: its replacements need one large machine. `captured-quay-at-peak` is [below](#on-four-machines), at `38e7c09`. At ten times the peak this build [breaks a promise](performance.md#load).

## At the full peak

The same faults, seeds and limits under 500 deposits, 1,000 withdrawals, 2,000 transfers and 5,000 reads a block. `captured-quay.toml`
has no traffic to multiply, so a copy of it adds the peak's. Every run is on seed 1.

```sh
for name in claim-storm handoff-reorgs bad-week lights-out; do
  cargo run --release -- bench scenarios/$name.toml --load 20 --out out/$name
done
cargo run --release -- bench scenarios/captured-quay-at-peak.toml --out out/captured-quay
cargo run --release -- bench scenarios/leader-and-three-die.toml --out out/leader
```

### On four machines

**All six passed** at `38e7c09`, with 2-second blocks and every fault played, and so did the plain peak. No promise was broken and nothing was unfinished. The commands were those above, with [`--hosts`](../../docs/internals/hosts.md).
The bench had 8 cores, and three hosts had 4 each. Faults fall only on the nodes that stay with the bench, so the table says which those were. Waits are in blocks.

| scenario | sequencers and operators with the bench | minted | refunded | paid | reclaimed | deposit p99 | withdrawal p99, longest | Quay p99, ms | vbytes a crossing |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| peak | 12, 3 | 59,538 | 0 | 120,113 | 0 | 7 | 2, 3 | 469 | 103 |
| leader-and-three-die | 12, 3 | 29,881 | 0 | 60,189 | 0 | 8 | 2, 3 | 617 | 117 |
| handoff-reorgs | 12, 0 | 26,216 | 0 | 60,189 | 0 | 11 | 6, 6 | 577 | 127 |
| bad-week | 3, 18 | 39,752 | 0 | 80,314 | 0 | 9 | 2, 3 | 1,039 | 132 |
| claim-storm | 0, 39 | 29,881 | 0 | 60,189 | 0 | 18 | 8, 9 | 1,219 | 908 |
| lights-out | 0, 40 | 15,590 | 14,291 | 33,786 | 26,403 | 10 | 4, 13 | 618 | 219 |
| captured-quay-at-peak | 12, 39 | 5,349 | 4,440 | 5,947 | 14,180 | 8 | 4, 4 | 702 | 327 |

- **Losing the leader and 3 operators added 1 block to the deposits' p99, and none to the withdrawals'**, against the peak on the same machines.
- `bad-week` had all 43 of its faults, but drew them from 21 nodes and not 52. The others were never struck.
- In `claim-storm` all 157,061 false claims were killed, with 22 blocks to spare. The honest operator and the watcher had a host to themselves, while the 39 cheats shared the bench's cores with Keelchain.
  Deposits, which have no limit there, were twice as slow as on 32 cores.
- In `lights-out` the 2 hours end when the last honest operator dies, which excuses the wait of 13 blocks.
- In `captured-quay-at-peak` all 780 false claims were vetoed, with 34 blocks to spare.
- Each of the six had one earlier run with the same layout, at `4f20574` or, for `bad-week`, the code of `72f882c`. Those passed too.

### On one machine

**All six passed** at `d4d7f5c`, with 2-second blocks and every node on one otherwise idle 32-core AMD EPYC virtual machine. Each was run once
there. No promise was broken and nothing was unfinished. Waits are in blocks.

| scenario | minted | refunded | paid | reclaimed | deposit p99 | withdrawal p99, longest | Quay p99, ms | vbytes a crossing | busy cores, about |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| claim-storm | 29,881 | 0 | 60,189 | 0 | 9 | 6, 7 | 304 | 904 | 15 |
| handoff-reorgs | 26,229 | 0 | 60,189 | 0 | 11 | 6, 6 | 2,448 | 128 | 18 |
| bad-week | 39,752 | 0 | 80,314 | 0 | 11 | 3, 3 | 1,753 | 132 | 20 |
| lights-out | 16,167 | 13,714 | 34,959 | 25,230 | 8 | 6, 6 | 338 | 214 | 19 |
| captured-quay-at-peak | 5,349 | 4,440 | 6,001 | 14,126 | 7 | 9, 9 | 237 | 328 | 14 at most |
| leader-and-three-die | 29,881 | 0 | 60,189 | 0 | 8 | 2, 2 | 314 | 117 | 18 |

- **Losing the leader and 3 operators added 1 block to the deposits' p99, and none to the withdrawals'.** The aim was at most 2 and 1.
  `peak.toml` [measured](performance.md#the-three-benchmarks) 7 and 2 on each of three seeds, on the same kind of machine and a later build.
- In `claim-storm`, 157,456 false claims were mined and all were killed, with 23 blocks to spare. The slowest 1% of deposits took **50 blocks to be
  mined**, which no limit covers: a user's payment isn't bumped while the load lasts.
- In `handoff-reorgs`, reorgs double-spent 3,652 deposits.
- In `captured-quay-at-peak`, all 780 false claims were vetoed, with 34 blocks to spare. Operators stop trusting Quay, so the later
  crossings end in refunds and reclaims.
- The lower limits were written for a twentieth of this load, so the counts above say more than passing them does.

### The other runs, failures included

These came before, or alongside. Each had all the nodes and the peak's load in every block, but 8 cores and 32 GiB, so the block was
lengthened: `block_ms` under `[keelchain]`, with the turn and `signing_ms` in proportion, and the signers' patience left at 1 s. *Before* is `2bda87f` or a build
of the same hour. *After* has the [slow start](../faults-at-peak.md), and whatever else had changed by `bffb358` or `475e035`.

| scenario | block | build | result | deposit p99 | withdrawal p99 | Quay's longest confirmation |
| --- | --- | --- | --- | ---: | ---: | ---: |
| peak | 5 s | before | passed | 7 | 2 | 1.1 s |
| leader-and-three-die | 5 s | before | passed | 7 | 2 | 1.3 s |
| claim-storm | 5 s | before | passed | 9 | 6 | 1.8 s |
| handoff-reorgs | 5 s | before | passed | 11 | 6 | 2.1 s |
| bad-week | 5 s | before | passed | 11 | 2 | 4.5 s |
| captured-quay-at-peak | 5 s | before | passed | 7 | 9 | 0.6 s |
| lights-out | 5 s | before | **failed**: 29,737 violations, from requests that Quay was slow to confirm | 10 | 3 | 91 s |
| lights-out | 5 s | after | passed | 10 | 3 | 2.9 s |
| lights-out | 4 s | after | passed | 26 | 4 | 8.2 s |
| bad-week | 4 s | after | **failed**: fell behind, and was killed with 114,000 requests open | | | |
| bad-week | 3 s | before | **failed**: fell behind, and ran out of memory | | | |
| handoff-reorgs | 3 s | before | **failed**: 27,473 violations of promise 3, though every withdrawal was paid in the end | 38 | 25 | 70 s |
| handoff-reorgs, twice | 3 s | after | **failed** both times: fell behind, and ran out of memory | | | |

One more run of `handoff-reorgs`, with 2-second blocks and the earlier build, got under 10 cores of a shared machine. It **failed** in the same way: 129,000
requests were open when the load ended. They had all been answered 75 blocks later, and it was stopped before its audit.

The failure of `lights-out` was a defect, and is fixed. The others had 32 core-seconds a block or fewer, for scenarios that use 35 to 40.
They showed that Quay, when short of CPU, didn't just fall behind by the shortfall, but slowed to a fraction of its pace.
[The journal](../short-of-cpu.md) has the causes, the runs since they were mended, and what is left.
