# A third check of the promises, January 2027

A reviewer who wrote none of the code ran [the outside checker](promise-check-2027-01.md) again, with new seeds and episodes, and three small scenarios with cheats. All runs were of `239e57e1`, built unchanged, with every node a process of its own.

**No seeded run lost a user's coin, or gave a wrong balance, outcome or history.** One aimed experiment did lose a confirmed payment: [N146](../bugs/N146-stale-operator-ends-the-wait.md), which had never been run.
Eleven rows are broken: P3, P5, P9, P10, P11, P18, P44, P62, P63, P66 and P68. P6 and P70, which were left out last time, held. P46 was not checked. Two bugs are new, and both are false reports in `/health`:

- **An operator that restarts with a full disk raises `graph_lost`**, which accuses Quay, until its copy of Quay has caught up ([N202](../bugs/N202-false-graph-lost.md)).
- **A sequencer that has just installed a snapshot can be healthy at an old `height`** for an instant ([N203](../bugs/N203-ready-with-a-stale-height.md)). That was seen once, and not repeated.

The verdicts are of these runs alone. Reviews of the wallets and the tools, made at the same time, report bugs in rows that held here: P4, P12, P13, P37, P47 and P61.
The machine's 32 cores were shared, at a load average of 80 to 420.

## The seeded runs

Each was `run.py BIN WORK --seed N` with the options below: 7 sequencers and 5 operators unless they say otherwise, two indexers, a relay, two watchers, a lender and 130 wallets. No member cheated.
The load now salts half of its transfers, sends equal ones under one nonce as two programs would, and reads the stream of blocks. Disks have room for old blocks.
Four episodes are new: `hung_disks` (every write hangs for 30 s), `hot_backups` (copies of running nodes are restored), `bad_links` (links that are dark one way, or lose packets) and `rush` (500 deposits in a block).

| seed | options | what failed |
| --- | --- | --- |
| 501 | `--faults mix,spike,lost_mempools,hung_disks,long_halt,reorgs` | **Never judged**: the collector failed by its own mistake. Every node mended unaided, and all work ended. Seed 507 repeats it, but for `long_halt`. |
| 502 | `--faults upgrade,lights_out,half_restored,damage,hot_backups,bad_links` | Nothing. |
| 503 | `--faults new_members,blackouts,full_disks,clocks,indexers,mix` | **P63**: a false `graph_lost`, for 2 seconds. |
| 504 | `--sequencers 4 --operators 4 --faults long_absence,lights_out_old,escape` | **P62**: one fee was far from its quote ([N150](../bugs/N150-quote-far-from-fee.md)). |
| 505 | `--set veto_operators=2 --turn-ms 100 --faults keelchain_gone,wipe_then_dark` | **P9**: an operator stayed stopped, through a restart ([N68](../bugs/N68-outage-vetoes-honest-claims.md)). No stake was lost. **P10, P63**: height 34 of 1,321 in one `/health`. **P62**: 4 fees. And P30, below. |
| 506 | `--sequencers 4 --operators 4 --turn-ms 30000 --faults operators_gone,wipe_in_turn,lasting_gap` | **P62**: one fee. |
| 507 | `--faults mix,spike,lost_mempools,hung_disks,reorgs` | **P62**: 9 fees. **P3**: reorgs left 51 withdrawals no block within 12 ([K17](../bugs/K17-no-block-survives.md)). The checker only counts those, but the brief makes no such exception. |
| 508 | `--sequencers 12 --operators 40 --rates 1,1,4 --faults rush` | Nothing. |

Each judged record was then spoilt in 18 ways, and the checker caught them all.

- **The fees.** All 9 of seed 507 were traced. Each quote came at most 1.3 s before a request that was charged after a step: of the fee rate from 100 times normal, or of the tariff for a bridge where nobody pays. Quotes name no block of Quay, so they can't be held against their own height.
- **P30, in seed 505.** The check failed in 11 readings, and is unchanged. A reorg took an advanced deposit and the lender stopped, through two restarts. The deposit was mined again, and the alarm cleared as the runbook says. No advance came in between, so the row is counted as held.
- **One bound was widened.** During `spike` a mint's fee may be ten times the checker's usual bound, which was made for ten times normal fees.

## The aimed experiments

Each was `aimed.py BIN WORK NAME`, on 4 sequencers and 2 operators. Each broken one had a control, which held, but for `idle_quote`.

| name | result |
| --- | --- |
| `moved_operator`, new | **Broken**, twice of two: N146. All sequencers and one operator were restored, while an operator that had moved was paused for 3 s. A confirmed payment was gone. With the stale operator down, the sequencers held back. |
| `false_graph_lost`, new | **Broken**, twice of two, as in seed 503. It lasted under half a second. A plain kill raised nothing. |
| `dropped_payment`, new | **Broken**: [N148](../bugs/N148-two-commands-one-txid.md) and [K41](../bugs/K41-dropped-deposit.md). |
| `fast_start_step`, new | **Broken**: [N33](../bugs/N33-no-alarm-after-a-fast-start.md). |
| `idle_quote`, new | **Broken**: [K42](../bugs/K42-quotes-warn-wrongly.md). The reclaim with no operator held. |
| `slow_link`, new | **Broken**: [N149](../bugs/N149-slow-link-stays-ready.md). A relay was healthy at block 617 of 1,560. |
| `doctor`, new | **Broken**: [N136](../bugs/N136-damaged-index-passes.md). A first try didn't wait long enough for the relay to exit. `doctor` also still refuses the compose file's relay ([S13](../bugs/S13-deployments.md)). |
| `late_sweep`, new | Held, twice. A signed Sweep was mined a week late while Quay was down. It was unswept, and its coins were minted once. A second half, in which a reorg keeps the deposit out, twice failed to do that, and was dropped. |
| `devnet`, new | Held, with `--keep` through SIGINT and SIGKILL, and without it. |
| `stale_source` | Held. |
| `whale`, `rotation`, `migration_fee`, `fast_clocks_reclaim`, `refund_alone`, `all_disks_lost`, `deep_reorg`, `odds_and_ends`, `liars`, `tls`, `other_version` | Held. |

Some failed at first by their own mistakes, and were mended and run again: `dropped_payment`, `tls`, `rotation`, `devnet`, `deep_reorg`, `refund_alone`, and a `status` that was asked of a frozen Keelchain.

## The scenarios

Each was `ferry bench FILE --seed N`, and then the second checker, without `--doctor`. They are smaller than those in `scenarios/`, since a whole scenario got about 1.5 cores.

| scenario | seed | result |
| --- | --- | --- |
| 7 sequencers, of which 2 censor and lie in turns of 30 s; 5 of 6 operators claim every lot at 10 times normal fees; unsealed Takes | 502 | Passed both. 10,066 false claims were mined, none matured, and the least slack was 20 blocks. The slowest request took 4 s. |
| 4 sequencers and 4 lanes; 1,000 withdrawals a block, and 20,000 transfers as the leader dies | 503 | Passed both. 5,312 withdrawals found no room, 18,364 requests were shed, and the rest were paid within 5 blocks. |
| All 4 sequencers and 3 of 5 operators cheat, with the veto at 2 | 504 | Passed both. 120 false claims were mined, and none was repaid. |
| 12 sequencers and 40 operators, 500 deposits each 10 s; two operators are killed for 3 blocks, and a reorg of 3 | 501 | **Stopped at block 30, and never judged.** From block 15 on, 4,994 deposits were open and none ended. Its 54 processes had 1.5 cores, and Quay made a block every 2 s or slower. It would have failed its limits on time. That starvation was the only cause was not shown. |

## Each promise

Counts are of seeds 502 to 508, but for 506. *Held* means under crash faults, with no cheat unless it says so. The [known issues](../../README.md#known-issues) break some rows in ways that this check doesn't reach:
it didn't play bribes, floods, thin operators, a forked Quay, or the cases of H3, N32, N105 and K43.

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P1 | The supply is within the buried vault | held | 3,764 mints, 1,458 samples; the scenarios |
| P2 | A deposit is minted once or refunded | held | 3,764 minted, 267 refunded; `migration_fee`, `late_sweep` |
| P3 | A withdrawal is paid in 2 hours or reclaimed | **broken** | K17, for 51. None of 4,146 was late under the README's conditions, and none of 4,945 was lost or paid twice |
| P4 | Only payouts are repaid | held | 339 Takes and Redeems; the scenarios' false claims |
| P5 | Confirmed blocks stay; clients see their own requests | **broken** | N146. Otherwise 24,357 requests and 365,762 headers held |
| P6 | Signing keeps up with 40 operators | held | Seed 508: of 1,189 deposits, 1,180 took 7 blocks and none over 11. Twice 500 came at once, the second time with two operators dead. The peak was not sustained: see the stopped scenario |
| P7 | Challenges land in a storm of claims | held | 10,066 claims, of 5 operators |
| P8 | A reorg at a handoff mints nothing wrongly | held | 13 reorgs, 72 double-spent deposits |
| P9 | Every node mends unaided | **broken** | N68, in 1 of 23 episodes |
| P10 | A node catches up before it answers | **broken** | One `/health` of 56,473 answers after restarts, and no read. No equivocation |
| P11 | Saved data is never lost | **broken** | N146. Otherwise 16,510 closing balances held |
| P12 | A request lands once | held | 23,412 nonces, 10,814 repeats |
| P13 | Refusals cost only their fee; forgeries never land | held | 197 refusals, 43 forgeries |
| P14 | `min_height` is kept | held | 45,049 reads |
| P15 | A balance is exact | held | 29,009 reads; proofs were verified in the scenarios alone |
| P16 | Blocks come in 20 s, answers in 30 | held | 24,357 requests; the stopped scenario was not judged ([K13](../bugs/K13-overload.md)) |
| P17 | Blocks' sizes and times | held | 20,811 blocks |
| P18 | A stepped clock stalls nothing, and raises an alarm | **broken** | N33. Six other steps held |
| P19 | A censor only delays | held | Two censors, in turns of 30 s; a trickle was not tried |
| P20 | Overload sheds only what it may | held | 18,364 shed |
| P21 | Memos are kept and paid for | held | 18,272 transfers, 81 bad ones |
| P22 | No caller crashes or stalls a node | held | No unasked exit but for a full disk, and the scenarios' hostile requests; no flood |
| P23 | No invariant breaks | held | 40,763 readings of `/health` |
| P24 | A mint's owner and amount | held | 3,764 mints; `whale` |
| P25 | No fee comes from the vault | held | 497 Sweeps |
| P26 | Deposits go on while signers are away | held | 3,992 deposits; but see the stopped scenario |
| P27 | A Refund needs only Keelchain | held | 244 runs of `refund`, and one with every node down |
| P28 | Final states are buried, and stay | held | 8,976 sightings |
| P29 | An advance is final | held | 974 advances |
| P30 | Lenders' limits, and the stop at a loss | held | 239 blocks; one lender. The check failed in seed 505, and was traced by hand |
| P31 | A withdrawal's amount, parts and fee | held | 4,943 requests, to all five kinds of script |
| P32 | Only full lanes turn a withdrawal away | held | 5,312 refusals |
| P33 | A reclaim comes after 18 blocks | held | 338 reclaimed, and none early. With Quay's time ahead it took 24, as documented |
| P34 | The Escape | held | 6 transactions; an operator's veto of one was not checked |
| P35 | A Payout outlives its operator | held | As P3, through kills |
| P36 | The usual waits | held | Medians of 7 blocks and 1; 8 and 45 in seed 504, with its long outages |
| P37 | A false claim takes nothing | held | Two scenarios |
| P38 | An honest operator keeps its standing | held | 65 operators, and no stake lost. N68 stopped only one, and a Veto needed two |
| P39 | Credit is exact | held | 65 operators, to the unit |
| P40 | The veto | held | It stopped a captured Quay. N68's Vetoes didn't come about, as for P38 |
| P41 | Harm beyond the first trust row is bounded | held | A reorg of 8, a captured Quay with the veto on, and unsealed Takes; no other row |
| P42 | Operators join, leave and rotate | held | One of each |
| P43 | A sequencer is replaced | held | Once, with a loss of power |
| P44 | A key and a configuration suffice; an old disk does no harm | **broken** | N68 and N146. Empty disks, copies of running nodes and 15 SIGTERMs held |
| P45 | Sequencers with no disks don't start afresh | held | `all_disks_lost` |
| P46 | An operator that was away is vouched for | not checked | Operators that were cut off or down all went on, but no log shows a vouch |
| P47 | Full and damaged disks | held | 7 damaged files, 7 full disks, 7 that hung; but see `graph_lost` |
| P48 | Books, and the console's token | held | 65 operators, 6 lenders |
| P49 | A rolling upgrade | held | One |
| P50 | A node that is left behind | held | 4 nodes; one file and one call of another version |
| P51 | No transfer to a key of small order | held | 58 attempts |
| P52 | Finished crossings are kept | held | 6,252 lists |
| P53 | History is whole | held | 20,981 pages |
| P54 | Cursors are alike everywhere | held | 28,635 items |
| P55 | The CSV | held | 4,490 exports |
| P56 | Search and totals | held | 2,400 searches |
| P57 | Webhooks | held | 29,412 deliveries |
| P58 | Replays need a signature | held | One of each kind |
| P59 | Indexers declare and mend gaps | held | Lost, old and half-restored indexes; a lasting gap in seed 506 |
| P60 | A relay that is cut off says so | held | `stale_source`; no fork was tried |
| P61 | Streams reach the newest state | held | 1,046 balances, 19,313 blocks; the stream of crossings was not read |
| P62 | Quotes | **broken** | K42; and N150, in 14 of 4,744 |
| P63 | `/health`, `status` and `doctor` | **broken** | N136, N149, N202 and N203 |
| P64 | Statuses and errors | held | No unlisted status; schemas were not checked |
| P65 | Clients accept no lie | held | The command line only, through 274 flipped bits in 48 commands |
| P66 | An interrupted payment is made once | **broken** | N148 and K41. `send` and `withdraw` held through 125 kills in 120 payments |
| P67 | Twelve words restore a wallet | held | For every refund. Members' keys are encrypted; wallets' files were not checked |
| P68 | The ceremony, and the guides' commands | **broken** | S13. Every founding gave one genesis, and a rerun paid once |
| P69 | TLS | held | One relay, from two addresses |
| P70 | The devnet | held | Two restarts with `--keep`, one without |
| P71 | Keelchain keeps what it showed | held | 8 kills, pauses and losses of power |

## Again, after the fixes

Another reviewer who wrote none of the code ran the same checker on `355f5e7e`, built unchanged, with new seeds. The load average was 4 to 85 when read.

**No seeded run lost a user's coin, or gave a wrong balance, outcome or history.** One aimed experiment again lost a confirmed payment, by a way round N146's fix that a third tester had just found.
Eight rows are broken: P3, P5, P9, P11, P38, P40, P44 and P62. P6, P20 and P46 were not checked. No bug is new. P10, P18, P63, P66 and P68, which were broken, now held.

| broken | why |
| --- | --- |
| P5, P11, P44 | [N146](../bugs/N146-stale-operator-ends-the-wait.md), in `slow_peer`. `27e7e9fd` has since changed that wait, and was not run here. |
| P9, P38, P40, P44 | [N68](../bugs/N68-outage-vetoes-honest-claims.md), in seed 604. This time two operators stopped, which is enough for a Veto, and stayed so through a restart. No owner consented. 54 honest claims were cancelled, and the other three operators lost 0.757 coin of stakes. The Vetoes were not traced one by one. |
| P3 | [K17](../bugs/K17-no-block-survives.md): reorgs left 46 withdrawals no block within 12, in seed 601. The checker only counts those. None of 3,089 was late under the README's conditions, and none of 4,053 was lost or paid twice. |
| P62 | [K42](../bugs/K42-quotes-warn-wrongly.md): 24 blocks after the operators were back, a quote said that nobody pays. |

### The checker's changes

No bound was widened. `dropped_payment` now expects what the guide says: the next payment fails once and names the dropped one. It also counts the payments that are mined.
Tried first on the older `1c67f301`, it failed, as [N197](../bugs/N197-declined-payment-sent.md) says it should. A new check holds each transfer's `as_payer` against the webhook's accounts.
`compose_doctor` is new, and `stale_peer` and `slow_peer` are other testers'. The other new formats needed no change.

### The runs

Seeds 601 to 603, and the first two rows of experiments, were one run of the checker's `quick.sh`, which took 11 minutes. Each seeded record was spoilt in 18 ways, and the checker caught them all.

| seed | options | what failed |
| --- | --- | --- |
| 601 | `--faults mix,spike,lost_mempools,hung_disks,lights_out,reorgs` | **P3**: K17. And P62's check of fees, below. |
| 602 | `--sequencers 4 --operators 4 --turn-ms 30000 --faults operators_gone,lights_out_old,damage,full_disks,indexers` | Nothing. |
| 603 | `--turn-ms 100 --faults upgrade,blackouts,new_members,clocks,hot_backups` | Nothing. `clocks` and `hot_backups` were skipped for time. |
| 604 | `--set veto_operators=2 --turn-ms 100 --faults keelchain_gone,wipe_then_dark` | **P9, P38, P40, P44**: N68. And P26's check, below. |
| 608 | `--sequencers 4 --operators 4 --faults escape` | Nothing. |

- **The fees.** 5 of 3,842 were far from their quotes. Each request landed one Keelchain block after its quote, and was charged exactly that block's quote. That is [N150](../bugs/N150-quote-far-from-fee.md), which is not a bug.
- **P26, in seed 604.** The check failed for 59 deposits, which were refunded while N68 had stopped two operators. With the veto at 2 the row promises nothing while two are away, so they are put down to P9.

| experiment | result |
| --- | --- |
| `idle_quote` | **Broken**: K42. The reclaim with no operator held. |
| `moved_operator`, `false_graph_lost`, `dropped_payment`, `fast_start_step`, `slow_link`, `doctor`, `tls`, `other_version`, `liars`, `odds_and_ends`, `refund_alone` | Held, once each. The first six were broken before. In `moved_operator` the sequencers held back, but had raised no alarm when it ended, after about 15 s. |
| `slow_peer` | **Broken**, in its one run: N146. The restored sequencers' clocks were 5 s behind their backups. All four were healthy, and the payment was gone. With right clocks they raised `history_lost`. |
| `stale_peer`, `compose_doctor` | Held: N146 with a cut-off sequencer that is still ready, and S13's `doctor`. |
| `late_sweep`, `stale_source`, `all_disks_lost`, `whale`, `rotation`, `deep_reorg`, `devnet` | Held. |

The first three scenarios above were run again. Each passed both checkers; the second read the record through a `dump_record` of `1c67f301`.

| scenario | seed | result |
| --- | --- | --- |
| Censors, and a storm of claims | 605 | 10,068 false claims were mined, none matured, and the least slack was 19 blocks. The slowest request took 2.5 s. |
| A captured Quay, with the veto at 2 | 606 | 120 false claims were mined, and none was repaid. |
| Full lanes, and a burst of transfers | 607 | 5,075 withdrawals found no room, and 10,875 were paid within 4 blocks. |

### The other rows

| verdict | rows | evidence and limits |
| --- | --- | --- |
| held | P1, P2, P4, P8, P24, P25, P27 to P31, P33 to P36, P39, P48 | 2,200 mints, 311 Refunds, 606 advances, 223 Takes and Redeems, 6 Escape transactions, 12 reorgs, and 24 operators' books. Median waits were 7 blocks and 1, but 67 for withdrawals in seed 608, which had no operator for most of its load |
| held | P26 | Where it is promised; see seed 604 |
| held | P10, P12 to P17, P21 to P23, P47, P71 | 20,043 requests, 22,781 balances, 43,419 answers after restarts. N203 was rare, so its absence shows little |
| held | P7, P19, P32, P37, P41 | The scenarios, and `deep_reorg` |
| held | P18, P42, P43, P45, P49 to P51 | One experiment or episode each |
| held | P52 to P61 | 16,682 pages and 21,541 webhook deliveries. No lasting gap or fork was played, and the stream of crossings was not read |
| held | P63 to P70 | 22,973 readings of `/health`, and the experiments. Of the clients, only the command line; `send` and `withdraw` held through 37 kills in 120 payments |
| not checked | P6 | No run had 40 operators |
| not checked | P20 | Seed 607's report was not seen to show any shed request |
| not checked | P46 | No log shows a vouch |

*Held* means what it did above, and the known issues still break some of these rows in ways that this check doesn't reach. Another review of the same commit found two bugs in the wallet's dropped payments, which bear on P66.
`migration_fee` and `fast_clocks_reclaim` were not run again, nor were `bad_links`, `half_restored` and `long_absence`.
