# A fourth check of the promises, January 2027

Four checks on one day: [of `ed662da5`](#the-check-of-ed662da5), a shorter one [of `9d8dcbde`](#the-repeat-at-9d8dcbde) after that day's fixes, and short ones [of `5fd67253`](#the-repeat-at-5fd67253) and [of `028454c0`](#the-last-repeat-at-028454c0), the day's last code.

## The check of `ed662da5`

A reviewer who wrote none of the code ran [the outside checker](promise-check-2027-01.md) again, with new seeds and experiments. All runs were of `ed662da5`, built unchanged, with every node a process of its own.

**No seeded run lost a user's coin, or gave a wrong balance, outcome or history.** One aimed experiment lost a confirmed payment, in the case that [N146](../bugs/N146-stale-operator-ends-the-wait.md) lists as left, which had never been run.
Nine rows are broken: P3, P5, P9, P11, P16, P44, P47, P62 and P63. P6, P20 and P46, which were left out last time, held. Three bugs are new:

- **One flipped bit in an operator's block log can leave it distrusting an honest Quay**, though every sequencer has every block. It takes a checkpoint that is newer than the operator's last foothold. With the veto off it is in quarantine until another vouches. With the veto on it stops until its owner consents.
- **A sequencer that starts with a clock 4 s slow raises a false `clock_wrong`** once the clock is put right, and it doesn't clear. By reading, any lag of 2 to 6 s will do, and only a restart ends it.
- **An indexer that is started on a full disk can end**, with an error that doesn't name the disk.

The machine's 32 cores were shared, at a load average of 60 to 480.

### The seeded runs

Each was `run.py BIN WORK --seed N` with the options below: 7 sequencers and 5 operators unless they say otherwise, two indexers, a relay, two watchers, a lender and 130 wallets. No member cheated.
The checks of the record were not changed. Each record was then spoilt in 18 ways, and the checker caught them all.

| seed | options | what failed |
| --- | --- | --- |
| 701 | `--faults mix,spike,lost_mempools,hung_disks,lights_out,reorgs` | **P3**: reorgs left 2 withdrawals no block within 12 ([K17](../bugs/K17-no-block-survives.md)), which the checker only counts. And the checks of P27 and of fees, below. |
| 702 | `--sequencers 4 --operators 4 --turn-ms 30000 --faults operators_gone,lights_out_old,damage,full_disks,indexers` | **P47**: an indexer that was restarted on a full disk ended. And one fee. |
| 703 | `--turn-ms 100 --faults upgrade,blackouts,new_members,clocks,hot_backups,half_restored` | Nothing. |
| 704 | `--set veto_operators=2 --turn-ms 100 --faults keelchain_gone,wipe_then_dark` | **P9, P44**: one operator stayed stopped, through a restart ([N68](../bugs/N68-outage-vetoes-honest-claims.md)). No stake was lost. And one fee. |
| 705 | `--sequencers 4 --operators 4 --faults escape` | Nothing. |
| 708 | `--sequencers 12 --operators 40 --rates 1,1,4 --faults rush` | Nothing. |

- **The fees.** 4 of 4,237 were far from their quotes, each at a step of the fee rate or the tariff. That is [N150](../bugs/N150-quote-far-from-fee.md), which is not a bug.
- **P27, in seed 701.** One `refund`, of a deposit of 47,226 units, failed while fees were 100 times normal. It worked 15 s later, when they had fallen. Its reason wasn't recorded, but such a fee would be more than the deposit, so the row is counted as held.

### The aimed experiments

Each was `aimed.py BIN WORK NAME`, on 4 sequencers and 2 operators.

| name | result |
| --- | --- |
| `joined_operator`, new | **Broken**, twice of two: what is left of N146. The sequencers and both founding operators were restored from fresh backups. An operator that had joined since was paused for their first 3 s. They didn't wait, raised no alarm, and a confirmed payment was gone. With one founder down they held back, both times. |
| `damaged_log`, new | **Broken**, twice of two, with the default sizes of logs and checkpoints. With the veto off both operators were damaged, and stayed in quarantine through a restart. With it at 2 one was damaged, and stayed stopped; no Veto was looked for. In the first run, a restart with no damage held, and so did damage after a later Keelchain block. |
| `slow_start`, new | **Broken**, twice of two, at 4 s slow. A start 60 s slow held. So did a start an hour fast that was set 4 s or a day slow, and then right, which is the last part of [N33](../bugs/N33-no-alarm-after-a-fast-start.md)'s fix. |
| `full_index_stopped`, new | **Broken**, for both indexers of one run: they were stopped, their disks filled, and they ended at the next start. With room they started. A relay with no index stayed up. That control was reported as failed, since it wrongly asked for an alarm from a node with nothing to write. |
| `full_index`, new | Held: two indexers whose disks filled before they were stopped. |
| `old_backup`, new | **Broken**: [N32](../bugs/N32-old-backup-stays-in-quarantine.md). The owner's consent ended it. |
| `all_away`, new | **Broken**: [H3](../bugs/H3-operator-away.md). Neither operator paid. |
| `idle_quote` | **Broken**: [K42](../bugs/K42-quotes-warn-wrongly.md). The reclaim with no operator held. |
| `vouch`, new | Held, twice for an operator that was down and once for one that was cut off. Each raised its alarm while the other was paused, cleared it within 2 s of its return, and then paid alone. The first run was stopped half-way, to save time. |
| `silent_attester`, new | Held. One attestation was missed, and a withdrawal was paid meanwhile. |
| `overload`, first form | **Nothing was shed**, so it didn't check P20. The sequencers shared one busy core, under 8,000 connections. **P16 broke**: one of 76,832 transfers took 44 s, and a call for a new address got no answer in 30 s ([K13](../bugs/K13-overload.md)). Two other checks failed by their own mistakes: one took any rejection for shedding, and one counted the alarm of a webhook with no receiver. |
| `overload`, second form | P20 held. Two sequencers ran for only 0.4 s in every 2, under 4,800 connections. 194,037 transfers were shed, each with a retry in 4 to 9 s, and none of those landed. No reclaim, new address or JSON read was shed. Quay made no block for two minutes, and 1,319 transfers stayed unanswered. That failed a check of P16, which was dropped, since a quorum was up for only a fifth of the time. |
| `stutters`, new | Held. Under the same pauses Quay stopped with or without a flood, and went on 11 and 7 s after they ended. |
| `slow_peer`, `moved_operator` | Held: N146's cases with slow clocks and with an operator that has moved. |
| `dropped_payment`, `fast_start_step`, `doctor`, `tls`, `other_version`, `liars`, `odds_and_ends`, `slow_link`, `refund_alone`, `false_graph_lost` | Held. |
| `all_disks_lost`, `rotation`, `deep_reorg` | Held. |

### The scenarios

Each was `ferry bench FILE --seed N`, judged by its own audit. The second checker was not run.

| scenario | seed | result |
| --- | --- | --- |
| Censors, and a storm of claims | 706 | Passed. 10,065 false claims were mined, none matured, and the least slack was 19 blocks. The slowest request took 1.6 s. |
| A captured Quay, with the veto at 2 | 707 | Passed. 120 false claims were mined, and none was repaid. |
| Full lanes, and a burst of transfers | 709 | Passed. Of 16,111 withdrawals, 10,902 were taken, and paid within 4 blocks. |

### Each promise

Counts are of the six seeded runs. *Held* means under crash faults, with no cheat unless it says so. The [known issues](../../README.md#known-issues) break some rows in ways that this check doesn't reach:
it didn't play bribes, floods of addresses, thin operators, a forked Quay, or the cases of N195, Q8 and N69.

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P1 | The supply is within the buried vault | held | 3,645 mints, 1,470 samples; the scenarios |
| P2 | A deposit is minted once or refunded | held | 3,645 minted, 251 refunded |
| P3 | A withdrawal is paid in 2 hours or reclaimed | **broke** | K17, for 2, and H3. In the seeded runs none of 3,588 was late under the README's conditions, and none of 4,461 was lost or paid twice |
| P4 | Only payouts are repaid | held | 324 Takes and Redeems; the scenarios' false claims |
| P5 | Confirmed blocks stay; clients see their own requests | **broke** | `joined_operator`. Otherwise 23,044 requests and 337,513 headers held |
| P6 | Signing keeps up with 40 operators | held | Seed 708: of 1,179 deposits, 1,170 took 7 blocks and 9 took 11. Twice 500 came at once, the second time with two operators dead. The peak was not sustained |
| P7 | Challenges land in a storm of claims | held | 10,065 claims, of 5 operators |
| P8 | A reorg at a handoff mints nothing wrongly | held | 12 reorgs, 64 double-spent deposits |
| P9 | Every node mends unaided | **broke** | N68, in 1 of 21 episodes; N32, H3 and `damaged_log` |
| P10 | A node catches up before it answers | held | 49,758 answers after restarts, and no equivocation. The loss in `joined_operator` is counted under P5 and P11 |
| P11 | Saved data is never lost | **broke** | `joined_operator`. Otherwise 15,990 closing balances held |
| P12 | A request lands once | held | 22,034 nonces, 10,059 repeats |
| P13 | Refusals cost only their fee; forgeries never land | held | 30 forgeries; the model; `overload` |
| P14 | `min_height` is kept | held | 42,615 reads |
| P15 | A balance is exact | held | 27,411 reads; proofs were verified in the scenarios alone |
| P16 | Blocks come in 20 s, answers in 30 | **broke** | K13, on starved sequencers. The seeded runs' 23,044 requests held |
| P17 | Blocks' sizes and times | held | 19,186 blocks |
| P18 | A stepped clock stalls nothing, and raises an alarm | held | 6 steps; `fast_start_step` |
| P19 | A censor only delays | held | Two censors, in turns of 30 s; a trickle was not tried |
| P20 | Overload sheds only what it may | held | 194,037 answers of 429; 84 calls that may not be shed. Withdrawals, advances and binary readers were not tried |
| P21 | Memos are kept and paid for | held | 17,416 transfers, 88 bad ones |
| P22 | No caller crashes or stalls a node | held | No unasked exit but for a full disk, through floods of paying transfers; but see P16 |
| P23 | No invariant breaks | held | 37,945 readings of `/health` |
| P24 | A mint's owner and amount | held | 3,645 mints; the largest deposit was not tried |
| P25 | No fee comes from the vault | held | 453 Sweeps |
| P26 | Deposits go on while signers are away | held | 3,860 deposits |
| P27 | A Refund needs only Keelchain | held | 234 of 235 runs of `refund`, and one with every node down; see above for the other |
| P28 | Final states are buried, and stay | held | 8,357 sightings |
| P29 | An advance is final | held | 1,004 advances |
| P30 | Lenders' limits, and the stop at a loss | held | 265 blocks; one lender |
| P31 | A withdrawal's amount, parts and fee | held | 4,457 requests |
| P32 | Only full lanes turn a withdrawal away | held | By seed 709's audit alone; the backlog at each refusal was not looked at |
| P33 | A reclaim comes after 18 blocks | held | 470 reclaims, and none early; `idle_quote` |
| P34 | The Escape | held | 2 transactions; an operator's veto of one was not checked |
| P35 | A Payout outlives its operator | held | As P3, through kills |
| P36 | The usual waits | held | Medians of 7 blocks and 1; 74 for withdrawals in seed 705, which had no operator for most of its load |
| P37 | A false claim takes nothing | held | Two scenarios |
| P38 | An honest operator keeps its standing | held | 64 operators, and no stake lost. N68 stopped only one, and a Veto needed two |
| P39 | Credit is exact | held | 64 operators, to the unit |
| P40 | The veto | held | It stopped a captured Quay. N68's Vetoes didn't come about, as for P38 |
| P41 | Harm beyond the first trust row is bounded | held | A reorg of 8, a captured Quay with the veto on, and unsealed Takes; no other row |
| P42 | Operators join, leave and rotate | held | One joined under load, and one rotated; leaving was not run by itself |
| P43 | A sequencer is replaced | held | Once, with a loss of power |
| P44 | A key and a configuration suffice; an old disk does no harm | **broke** | N68, N32 and `joined_operator`. Empty disks, copies of running nodes and 12 SIGTERMs held |
| P45 | Sequencers with no disks don't start afresh | held | `all_disks_lost` |
| P46 | An operator that was away is vouched for | held | `vouch` and `silent_attester`; but see N32 and H3, where nobody can vouch |
| P47 | Full and damaged disks | **broke** | `damaged_log`, and the indexer on a full disk. Otherwise 7 damaged files, 6 full disks and 7 that hung held |
| P48 | Books, and the console's token | held | 64 operators, 6 lenders |
| P49 | A rolling upgrade | held | One |
| P50 | A node that is left behind | held | 4 nodes; one file and one call of another version |
| P51 | No transfer to a key of small order | held | 43 attempts |
| P52 | Finished crossings are kept | held | 5,986 lists |
| P53 | History is whole | held | 20,268 pages |
| P54 | Cursors are alike everywhere | held | 27,191 items |
| P55 | The CSV | held | 4,313 exports |
| P56 | Search and totals | held | 2,400 searches |
| P57 | Webhooks | held | 26,810 deliveries |
| P58 | Replays need a signature | held | One of each kind |
| P59 | Indexers declare and mend gaps | held | Lost, old and half-restored indexes; no lasting gap was played |
| P60 | A relay that is cut off says so | held | `slow_link`, and the reads of cut-off relays; no fork was tried |
| P61 | Streams reach the newest state | held | 1,019 balances, 17,851 blocks; the stream of crossings was not read |
| P62 | Quotes | **broke** | K42 |
| P63 | `/health`, `status` and `doctor` | **broke** | The false `clock_wrong`, and `damaged_log`'s "Quay skipped blocks". Otherwise 37,945 readings held |
| P64 | Statuses and errors | held | No unlisted status; schemas were not checked |
| P65 | Clients accept no lie | held | The command line only, through 268 flipped bits in 48 commands |
| P66 | An interrupted payment is made once | held | `dropped_payment`; `send` and `withdraw` through 137 kills in 120 payments. The command line only |
| P67 | Twelve words restore a wallet | held | For every refund. Members' keys are encrypted; wallets' files were not checked |
| P68 | The ceremony, and the guides' commands | held | Every founding gave one genesis, and a rerun paid once; the other guides were not followed |
| P69 | TLS | held | One relay, from two addresses |
| P70 | The devnet | not checked | There was no time |
| P71 | Keelchain keeps what it showed | held | 8 kills, pauses and losses of power |

## The repeat at `9d8dcbde`

Another reviewer who wrote none of the code ran the same checker, with its checks unchanged, on `9d8dcbde`, built unchanged. There were only 25 minutes, so it is much smaller.

**No run lost a coin or a confirmed payment, and no new bug was found.** 59 rows held, 3 broke, and 9 were not checked.
Three of the cases that broke above now held: [N267](../bugs/N267-recent-backups.md), [N270](../bugs/N270-damaged-log-distrusts-quay.md) and [N265](../bugs/N265-slow-start-false-alarm.md). So did the part of [K42](../bugs/K42-quotes-warn-wrongly.md) that was fixed.
Two open bugs still show: the indexer on a full disk, [N273](../bugs/N273-indexer-ends-on-a-full-disk.md), and the old backup, [N32](../bugs/N32-old-backup-stays-in-quarantine.md).

### Its seeded runs

The cluster was as above, and the cores were shared again. Episodes that would have started too late were skipped.

| seed | options | what failed |
| --- | --- | --- |
| 801 | `--seconds 130 --settle 90 --faults mix,lights_out,reorgs,lost_mempools,hot_backups,damage` | Nothing. The last two episodes were skipped. |
| 802 | `--set veto_operators=2 --turn-ms 100 --seconds 150 --settle 90 --faults keelchain_gone,wipe_then_dark,hung_disks,indexers` | One fee of 601: 7,020 units were quoted and 48,270 charged, just as the nodes saw Keelchain again. The next quote was exact. That is [N150](../bugs/N150-quote-far-from-fee.md). No operator stayed stopped, as one did in seed 704. 105 withdrawals took over 12 blocks, all across faults that the promise excludes. |
| 803 | `--turn-ms 100 --seconds 120 --settle 70 --faults upgrade,new_members,clocks` | Nothing. `clocks` was skipped. |
| 804 | `--sequencers 4 --operators 4 --turn-ms 30000 --seconds 110 --settle 70 --faults operators_gone,lights_out_old,full_disks` | Nothing. A sequencer ended on its full disk, as it should. 173 withdrawals took over 12 blocks, all across faults that the promise excludes. |

One scenario had cheats: censors, and a storm of claims, with seed 805. It passed its own audit; the second checker was not run. 10,071 false claims were mined, none matured, and the least slack was 19 blocks. The slowest request took 1.3 s.

### Its aimed experiments

Each was run once, unless it says otherwise.

| name | result |
| --- | --- |
| `joined_operator` | Held: the sequencers held back. |
| `damaged_log` | Held, with the veto off. |
| `slow_start` | Held, in all four cases. |
| `idle_quote` | Held: the warning came, and ended once the operators were back. |
| `full_index_stopped` | **Broke**, for both indexers: N273. With room they started. |
| `odds_and_ends` | Its check of P66 **failed by its own mistake**: beside its 120 payments it counted the two withdrawals of 0.1 coin that `idle_quote` had made from the same wallet. The rest held. |
| `doctor`, `dropped_payment`, `tls`, `other_version`, `refund_alone`, `all_disks_lost` | Held. |
| `odds_and_ends`, on a new bridge | Held: 120 payments, through 42 kills. |
| `old_backup` | **Broke**: [N32](../bugs/N32-old-backup-stays-in-quarantine.md), as before. The owner's consent ended it. |
| `liars`, `deep_reorg` | Held. |

### Each promise, again

Counts are of the four seeded runs. *Held* means only that these runs didn't break it, with no cheat unless it says so. The [known issues](../../README.md#known-issues) still break several such rows, in ways that were not played.

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P1 | The supply is within the buried vault | held | 1,601 mints, 790 samples |
| P2 | A deposit is minted once or refunded | held | 1,601 minted; Refunds: 13 |
| P3 | A withdrawal is paid in 2 hours or reclaimed | held | 2,603 withdrawals, none lost or paid twice, and none late under the README's conditions. K17 and H3 are open, and were not aimed at |
| P4 | Only payouts are repaid | held | 196 Takes and Redeems; the scenario's false claims |
| P5 | Confirmed blocks stay; clients see their own requests | held | 12,800 requests, 155,993 headers; `joined_operator` |
| P6 | Signing keeps up with 40 operators | not checked | No run had 40 operators |
| P7 | Challenges land in a storm of claims | held | 10,071 claims, of 5 operators |
| P8 | A reorg at a handoff mints nothing wrongly | held | Reorgs of 1 to 5 with double-spent deposits, five of them as the leader died |
| P9 | Every node mends unaided | **broke** | N32. Otherwise 13 episodes and `damaged_log` held |
| P10 | A node catches up before it answers | held | 34,566 answers after restarts, and no equivocation |
| P11 | Saved data is never lost | held | 7,410 closing balances; `joined_operator` |
| P12 | A request lands once | held | 12,357 nonces, 4,340 repeats |
| P13 | Refusals cost only their fee; forgeries never land | held | 13 forgeries; the model |
| P14 | `min_height` is kept | held | 21,709 reads |
| P15 | A balance is exact | held | 14,530 reads; proofs were not verified |
| P16 | Blocks come in 20 s, answers in 30 | held | 12,800 requests. K13 is open, and overload was not played |
| P17 | Blocks' sizes and times | held | 10,707 blocks |
| P18 | A stepped clock stalls nothing, and raises an alarm | not checked | Only starts with wrong clocks, under P63 |
| P19 | A censor only delays | held | Two censors, in turns of 30 s; a trickle was not tried |
| P20 | Overload sheds only what it may | not checked | No overload |
| P21 | Memos are kept and paid for | held | 9,654 transfers, 51 bad ones |
| P22 | No caller crashes or stalls a node | held | No unasked exit but for a full disk; no flood of strangers |
| P23 | No invariant breaks | held | 16,669 readings of `/health` |
| P24 | A mint's owner and amount | held | 1,601 mints; the largest deposit was not tried |
| P25 | No fee comes from the vault | held | 280 Sweeps |
| P26 | Deposits go on while signers are away | held | 1,601 deposits |
| P27 | A Refund needs only Keelchain | held | 13 runs of `refund`, and one with every node down |
| P28 | Final states are buried, and stay | held | 4,217 sightings |
| P29 | An advance is final | held | 395 advances |
| P30 | Lenders' limits, and the stop at a loss | held | 154 blocks; one lender |
| P31 | A withdrawal's amount, parts and fee | held | 2,601 requests |
| P32 | Only full lanes turn a withdrawal away | not checked | The lanes were never full |
| P33 | A reclaim comes after 18 blocks | held | 95 reclaims, and none early; `idle_quote` |
| P34 | The Escape | not checked | No Escape |
| P35 | A Payout outlives its operator | held | As P3, through kills; no Voids were aimed at |
| P36 | The usual waits | not checked | Every run had faults. Even so, seed 801's medians were 7 blocks and 1 |
| P37 | A false claim takes nothing | held | The scenario, with unsealed Takes |
| P38 | An honest operator keeps its standing | held | 20 operators, and no stake lost |
| P39 | Credit is exact | held | 20 operators, to the unit |
| P40 | The veto | held | Seed 802: no honest claim was vetoed. No captured Quay was played, nor N68's case, nor an operator whose Keelchain node catches up slowly, which another tester showed to break it at `d93fd130` |
| P41 | Harm beyond the first trust row is bounded | held | A reorg of 8; no other row |
| P42 | Operators join, leave and rotate | held | One joined under load; leaving and rotating were not run |
| P43 | A sequencer is replaced | held | Once, with a loss of power |
| P44 | A key and a configuration suffice; an old disk does no harm | **broke** | N32. Otherwise empty and old disks, and 16 SIGTERMs, held |
| P45 | Sequencers with no disks don't start afresh | held | `all_disks_lost`; N266's case was not played |
| P46 | An operator that was away is vouched for | not checked | No operator was away for so long |
| P47 | Full and damaged disks | **broke** | N273. Otherwise `damaged_log`, 7 full disks and 7 that hung held |
| P48 | Books, and the console's token | held | 20 operators, 4 lenders; the token |
| P49 | A rolling upgrade | held | One |
| P50 | A node that is left behind | held | 4 nodes; one file and one call of another version |
| P51 | No transfer to a key of small order | held | 22 attempts |
| P52 | Finished crossings are kept | held | 3,282 lists |
| P53 | History is whole | held | 10,797 pages |
| P54 | Cursors are alike everywhere | held | 14,524 items |
| P55 | The CSV | held | 2,386 exports |
| P56 | Search and totals | held | 1,600 searches |
| P57 | Webhooks | held | 15,845 deliveries |
| P58 | Replays need a signature | held | One of each kind |
| P59 | Indexers declare and mend gaps | held | Lost and old indexes; no lasting gap was played |
| P60 | A relay that is cut off says so | not checked | No relay was cut off from Quay on purpose |
| P61 | Streams reach the newest state | held | 548 balances, 10,030 blocks |
| P62 | Quotes | held | 2,397 quotes, but see N150 above; `idle_quote`. What remains of K42 was not played |
| P63 | `/health`, `status` and `doctor` | held | 16,669 readings; `slow_start`, `damaged_log` and `doctor` |
| P64 | Statuses and errors | held | Mistyped and foreign accounts; schemas were not checked |
| P65 | Clients accept no lie | held | The command line only, through 286 flipped bits in 48 commands |
| P66 | An interrupted payment is made once | held | `dropped_payment`, and the kills of `odds_and_ends`. The command line only |
| P67 | Twelve words restore a wallet | held | For every refund. Members' keys are encrypted; wallets' files were not checked |
| P68 | The ceremony, and the guides' commands | held | Every founding gave one genesis, and a rerun paid once; the other guides were not followed |
| P69 | TLS | held | One relay, from two addresses |
| P70 | The devnet | not checked | There was no time |
| P71 | Keelchain keeps what it showed | held | 8 kills, pauses and losses of power |

## The repeat at `5fd67253`

An independent tester ran the same checker for six minutes on that commit, built unchanged, with every node a process of its own. No member cheated.

**No run lost a coin or a confirmed payment, and none of the checker's 201 checks failed.** 43 rows held, 1 broke, and 27 were not checked.
The one is P3's two hours: reorgs left 27 withdrawals no block within 12. That is [K17](../bugs/K17-no-block-survives.md), which the README's conditions exclude and the checker only counts. All 27 were paid.

| run | what was played | result |
| --- | --- | --- |
| Seed 901 | `--seconds 130 --settle 90 --faults mix,lights_out,reorgs,lost_mempools,hot_backups,damage`; the last two were skipped | 90 checks held, over 3,035 requests, 421 mints, 661 withdrawals and 6 reorgs. K17, as above; 20 more were late across faults that the promise excludes. A node ended on its full disk, and said why. |
| Seed 902 | `--set veto_operators=2 --seconds 100 --settle 90 --faults keelchain_gone,wipe_then_dark` | 88 checks held, over 2,232 requests, 293 mints and 447 withdrawals. 119 were late, all across faults that the promise excludes. No operator stayed stopped or lost a stake. |
| Aimed | `doctor`, `dropped_payment`, `slow_start`, `damaged_log` | 21 checks held, controls included. |
| Aimed | `joined_operator` | It and its control held: the sequencers held back. |

Both seeded runs had 7 sequencers and 5 operators. Each record was then spoilt in 18 ways, and the checker caught them all.

| verdict | rows |
| --- | --- |
| held | P1, P2, P4, P5, P8 to P17, P21 to P31, P33, P38, P39, P44, P47, P48, P51 to P57, P61 to P63, P66, P71 |
| **broke** | P3, by K17 alone |
| not checked | P6, P7, P18 to P20, P32, P34 to P37, P40 to P43, P45, P46, P49, P50, P58 to P60, P64, P65, P67 to P70 |

*Held* means only that these runs didn't break the row. [N32](../bugs/N32-old-backup-stays-in-quarantine.md) and [N273](../bugs/N273-indexer-ends-on-a-full-disk.md), which broke P9, P44 and P47 above, were not played again.
Beside these runs, the fixes of [N290](../bugs/N290-dust-passes-for-a-cash.md) and [N282](../bugs/N282-notice-that-never-goes.md) were tried on devnets. The first held, and the second leaves one case; see their reviews.

## The last repeat, at `028454c0`

An independent tester ran the same checker for five minutes on the day's last code, built unchanged, with every node a process of its own. No member cheated.

**No run lost a coin or a confirmed payment, and none of the checker's 109 checks failed.** 44 rows held, none broke, and 27 were not checked.

| run | what was played | result |
| --- | --- | --- |
| Seed 951 | 7 sequencers and 5 operators, with the options of seed 901; `lost_mempools`, `hot_backups` and `damage` were skipped | 86 checks held, over 2,654 requests, 382 mints, 534 withdrawals and 6 reorgs. No withdrawal was late. The record was then spoilt in 18 ways, and the checker caught them all. |
| Aimed | `doctor`, `dropped_payment`, `slow_start`, `damaged_log`, `joined_operator` | 23 checks held, controls included. |

| verdict | rows |
| --- | --- |
| held | P1 to P5, P8 to P17, P21 to P31, P33, P38, P39, P44, P47, P48, P51 to P57, P61 to P63, P66, P71 |
| not checked | P6, P7, P18 to P20, P32, P34 to P37, P40 to P43, P45, P46, P49, P50, P58 to P60, P64, P65, P67 to P70 |

*Held* means only that these runs didn't break the row. K17, N32 and N273, which broke rows above, were not aimed at. Nothing was reclaimed, so only the timeouts of P33 were checked.
These runs had the veto off. Beside them, the three cases of N280 and N283 held with it on, but **a new one got no Veto**: see [N283's review](../bugs/N283-bursts-spare-a-claim.md#review).
