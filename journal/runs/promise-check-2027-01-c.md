# A third check of the promises, January 2027

A reviewer who wrote none of the code ran [the outside checker](promise-check-2027-01.md) again, with new seeds and episodes, and three small scenarios with cheats. All runs were of `239e57e1`, built unchanged, with every node a process of its own.

**No seeded run lost a user's coin, or gave a wrong balance, outcome or history.** One aimed experiment did lose a confirmed payment: [N146](../bugs/N146-stale-operator-ends-the-wait.md), which had never been run.
Eleven rows are broken: P3, P5, P9, P10, P11, P18, P44, P62, P63, P66 and P68. P6 and P70, which were left out last time, held. P46 was not checked. Two bugs are new, and both are false reports in `/health`:

- **An operator that restarts with a full disk raises `graph_lost`**, which accuses Quay, until its copy of Quay has caught up.
- **A sequencer that has just installed a snapshot can be healthy at an old `height`** for an instant. That was seen once, and not repeated.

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
| P63 | `/health`, `status` and `doctor` | **broken** | N136, N149, and the two new bugs |
| P64 | Statuses and errors | held | No unlisted status; schemas were not checked |
| P65 | Clients accept no lie | held | The command line only, through 274 flipped bits in 48 commands |
| P66 | An interrupted payment is made once | **broken** | N148 and K41. `send` and `withdraw` held through 125 kills in 120 payments |
| P67 | Twelve words restore a wallet | held | For every refund. Members' keys are encrypted; wallets' files were not checked |
| P68 | The ceremony, and the guides' commands | **broken** | S13. Every founding gave one genesis, and a rerun paid once |
| P69 | TLS | held | One relay, from two addresses |
| P70 | The devnet | held | Two restarts with `--keep`, one without |
| P71 | Keelchain keeps what it showed | held | 8 kills, pauses and losses of power |
