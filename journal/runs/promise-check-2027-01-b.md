# A second check of the promises, January 2027

A reviewer who wrote none of the code ran [the outside checker](promise-check-2027-01.md) again, with new seeds and episodes, and some scenarios with cheats. All runs were of `3c02c49e`, built unchanged, with every node a process of its own.

**No run lost a user's coin, or gave a wrong balance, outcome or history.** Nine rows are broken: P2, P3, P9, P33, P38, P40, P44, P63 and P68. P6 and P70 were not checked, and P46 only in part.
One bug is new: **once Quay's block time is ahead, a withdrawal can't be reclaimed** until Keelchain's timestamps catch up, or for 1,008 blocks. The others are known issues.
The verdicts are of these runs alone. Reviews of the wallets and the tools, made at the same time, report bugs in rows that held here: P3, P5, P11, P12, P22, P28, P42, P43, P46, P52, P57, P58, P61 and P64 to P67.

The machine's 32 cores were shared, at a load average of 30 to 280. Each run's is given as it began and ended.

## The seeded runs

Each was `run.py BIN WORK --seed N` with the options below: 7 sequencers and 5 operators unless they say otherwise, two indexers, a relay, two watchers, a lender and 130 wallets. No member cheated.
The load now also withdraws to P2PKH and P2SH, and registers a tenth of its addresses after paying them. Four episodes are new:
`long_halt` (no quorum for over 256 blocks), `long_absence` (no operator or watcher for 400), `lost_mempools` (Keelchain is killed five times, and hangs) and `spike` (fees of 100 times normal).

| seed | options | minutes | load | what failed |
| --- | --- | ---: | --- | --- |
| 301 | `--faults long_halt,mix,lost_mempools,long_absence,spike,reorgs` | 7 | 44, 194 | **P3**: 8 withdrawals were paid late, below. P24, P33 and P62, by the checker's own mistakes. |
| 302 | `--faults upgrade,lights_out,half_restored,damage,mix` | 7 | 194, 63 | Nothing. |
| 303 | `--faults new_members,blackouts,full_disks,clocks,indexers,reorgs` | 6 | 63, 222 | Nothing. |
| 304 | `--sequencers 12 --turn-ms 30000 --faults operators_gone,lights_out_old,long_halt,mix,lost_mempools` | 7 | 222, 135 | Nothing. |
| 305 | `--sequencers 4 --operators 4 --faults long_pause,escape` | 7 | 56, 126 | Nothing. |
| 306 | `--set veto_operators=2 --turn-ms 100 --faults keelchain_gone,mix,long_halt,wipe_then_dark,lost_mempools` | 10 | 135, 56 | **[N68](../bugs/N68-outage-vetoes-honest-claims.md)**: two operators stopped until their owners consented, and three others lost 0.32 coins of stakes. The checker reports those but doesn't fail them. P30, by the checker's mistake. |
| 307 | `--sequencers 4 --operators 4 --set sealed_takes=false --set early_take=false --set frost_rescue=false --faults lasting_gap,mix` | 6 | 126, 109 | Nothing. |

Each judged record was then spoilt in 18 ways, and the checker caught them all.

**The late withdrawals of seed 301.** Those that were traced were accepted just after a reorg of 5, with strangers still paying 100 times normal fees. They were mined in the third block, and four more reorgs each took their Payout, so they were paid after 18 blocks.
That is near [K17](../bugs/K17-no-block-survives.md), but the first two blocks did survive, so the README's conditions were met and it counts as broken. The first came a tenth of a second after the request.
Whether the second was missed because of the load, or because the lanes were redoing the reorg's batches, was not traced then. An independent tester later found that it was neither: the operators underbid, which is [N142](../bugs/N142-underbidding-in-a-lasting-spike.md). The seed was not repeated.

### Failures that were the checker's

- **P33 and P62, in seed 301.** The first `long_halt` mined 400 blocks in 6 seconds. A header must be later than the median of the last 11, so their timestamps ran ahead of the clock, and Quay took old blocks for new: 73 timeouts started from a stale height.
  The episode now mines 280, and waits until their timestamps are past. Seeds 304 and 306 then passed that check, unchanged. The 42 quotes that were still `following_keelchain` go by time; the checker now excuses the 36 seconds after such a burst begins.
- **P24 and P62, in seed 301.** At 100 times normal fees, 3 mints passed the checker's fixed bound on a Sweep's fee, and 21 withdrawals' fees were not near their quotes. The checks are unchanged, and `spike` still fails them.
- **P30, in seed 306.** A reorg took an advanced deposit, and the lender stopped. The deposit was then minted after all, so the alarm cleared by itself, as the runbook says. The checker knew only of an owner's clearing it.
  It now allows that if every earlier advance was minted, and the record then passes that check.

An independent review found both of these excuses, for P30 and P62, wider than the promises allow. They were taken out again for later runs.

## The aimed experiments

Each was `aimed.py BIN WORK NAME`, on 4 sequencers and 2 operators, but for the last.

| name | result |
| --- | --- |
| `fast_clocks_reclaim`, new | **Broken**, in both of two runs. The sequencers were once started with clocks a day fast. After they were corrected, a withdrawal's `reclaim_height` rose with every block, and after 42 it still couldn't be reclaimed. With right clocks it could after 18. |
| `whale`, new | Held, at production's timeouts. Deposits of 0.001 and 512,000 coins were minted, in 7 and 28 blocks. One unit beyond each was not. |
| `rotation`, new | Held. Both operators rotated their keys, through a reorg, two losses of power and a lost disk. The old keys were gone in the end, with no stake or credit lost. |
| `long_escape`, new | Held, at production's timeouts. An operator with an empty disk vetoed an Escape that was 600 blocks old. With none left, a user was paid from the vault, through a loss of power. The operators then mended unaided. |
| `odds_and_ends`, `tls`, `liars`, `deep_reorg`, `all_disks_lost` | Held. |
| `migration_fee` | **Broken**: [PF9](../bugs/PF9-migration-fee-never-refunded.md). |
| `operators_away` | **Stopped after 8 minutes**, before its verdict on [H3](../bugs/H3-operator-away.md). Its control held: one operator that was cut off was vouched for, and paid. |
| `services/health.py FERRY WORK` | **Broken**, in five ways: [S7](../bugs/S7-all-is-well.md) and [S13](../bugs/S13-deployments.md). |

## The scenarios

Each was `ferry bench FILE --seed N` with the file's own options, and then `dump_record OUT | scripts/check_record.py`. The second checker didn't test itself with `--doctor`: that was begun for `claim-storm`, and stopped to free the machine.

| file in `scenarios/` | seed | load | result |
| --- | --- | --- | --- |
| `claim-storm.toml` | 301 | 86, 139 | Passed both. 156,997 false claims of 39 operators were mined, none matured, and the least slack was 16 blocks. |
| `no-room.toml` | 302 | 83, 139 | Passed both. 46,482 of 59,806 withdrawals were turned away, and the rest paid within 7 blocks. |
| `check/every-cheat-one-gap.toml` | 302 | 139, 131 | Passed both. Three sequencers at a time equivocated, censored and lied. The slowest request took 2.2 s. |
| `check/captured-in-a-storm.toml` | 302 | 131, 103 | Passed both. Twelve sequencers sealed 300 false claims, and none was repaid. |
| `check/burst-among-thieves.toml` | 301 | 159, 92 | Passed both. 149,514 requests were shed, and withdrawals were paid within 9 blocks. |
| `peak.toml`, cut to 40 blocks and with no least number of claims | 301 | 152, 277 | **Stopped at block 35, and never judged.** The machine couldn't carry it: 49,079 requests and 17,542 deposits were open. It would have failed its limits on time. |

## Each promise

Counts are of seeds 301 to 306. *Held* means under crash faults, with no cheat unless it says so. The [known issues](../../README.md#known-issues) break some rows in ways that this check doesn't reach.

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P1 | The supply is within the buried vault | held | 3,410 mints, 1,710 samples; the scenarios |
| P2 | A deposit is minted once or refunded | **broken** | PF9. It held for users: 3,410 minted, 416 refunded |
| P3 | A withdrawal is paid in 2 hours or reclaimed | **broken** | 8 of 5,216 were late with a quorum and an operator, all in seed 301. None of 6,304 was lost or paid twice |
| P4 | Only payouts are repaid | held | 445 Takes; no Redeem came about; the scenarios' false claims |
| P5 | Confirmed blocks stay; clients see their own requests | held | 31,508 requests, 383,899 headers; equivocators |
| P6 | Signing keeps up with 40 operators | not checked | `peak` was stopped. At a twentieth of its deposits, in `claim-storm`, all 1,492 were minted within 17 blocks |
| P7 | Challenges land in a storm of claims | held | `claim-storm` |
| P8 | A reorg at a handoff mints nothing wrongly | held | 22 reorgs, 202 double-spent deposits |
| P9 | Every node mends unaided | **broken** | N68, in 1 of 29 episodes |
| P10 | A node catches up before it answers | held | 60,697 answers after restarts; no equivocation |
| P11 | Saved data is never lost | held | 11,960 closing balances |
| P12 | A request lands once | held | 30,329 nonces, 10,567 repeats |
| P13 | Refusals cost only their fee; forgeries never land | held | 406 refusals, 55 forgeries |
| P14 | `min_height` is kept | held | 55,535 reads |
| P15 | A balance is exact | held | 35,936 reads; proofs were verified in the scenarios alone |
| P16 | Blocks come in 20 s, answers in 30 | held | 31,508 requests; not in the `peak` that was stopped ([K13](../bugs/K13-overload.md)), which was never judged |
| P17 | Blocks' sizes and times | held | 25,507 blocks |
| P18 | A stepped clock stalls nothing, and raises an alarm | held | 5 steps; N33's case was not aimed at |
| P19 | A censor only delays | held | `every-cheat-one-gap`; turns of 30 s and a trickle were not tried |
| P20 | Overload sheds only what it may | held | `burst-among-thieves` |
| P21 | Memos are kept and paid for | held | 23,620 transfers, 126 bad ones |
| P22 | No caller crashes or stalls a node | held | No unasked exit, and the scenarios' hostile requests; no flood |
| P23 | No invariant breaks | held | 40,395 readings of `/health` |
| P24 | A mint's owner and amount | held | 3,410 mints, of which 3 passed the checker's bound on fees; `whale` |
| P25 | No fee comes from the vault | held | 595 Sweeps |
| P26 | Deposits go on while signers are away | held | 3,793 deposits; lying signers in `every-cheat-one-gap` |
| P27 | A Refund needs only Keelchain | held | 367 runs of `refund` |
| P28 | Final states are buried, and stay | held | 10,130 sightings |
| P29 | An advance is final | held | 767 advances |
| P30 | Lenders' limits, and the stop at a loss | held | 276 blocks; one lender |
| P31 | A withdrawal's amount, parts and fee | held | 6,303 requests, to all five kinds of script |
| P32 | Only full lanes turn a withdrawal away | held | `no-room` |
| P33 | A reclaim comes after 18 blocks | **broken** | Not while Quay's time is ahead. Otherwise 494 were reclaimed, and none early |
| P34 | The Escape | held | 7 transactions; `long_escape` |
| P35 | A Payout outlives its operator | held | As P3, through kills |
| P36 | The usual waits | held | Medians of 7 blocks and 1; 2 in seeds 301 and 304, and 18 in seed 305, with their long outages |
| P37 | A false claim takes nothing | held | Four scenarios |
| P38 | An honest operator keeps its standing | **broken** | N68 costs stakes. With the veto off it held for 25 operators |
| P39 | Credit is exact | held | 30 operators, to the unit |
| P40 | The veto | **broken** | N68. It did stop a captured Quay, in `captured-in-a-storm` |
| P41 | Harm beyond the first trust row is bounded | held | A reorg of 8, and a captured Quay with the veto on; no other row |
| P42 | Operators join, leave and rotate | held | One join, one departure begun, two rotations |
| P43 | A sequencer is replaced | held | Once, with a loss of power |
| P44 | A key and a configuration suffice; an old disk does no harm | **broken** | N68: a disk that lost its unflushed blocks. Empty disks and 15 SIGTERMs held |
| P45 | Sequencers with no disks don't start afresh | held | `all_disks_lost` |
| P46 | An operator that was away is vouched for | held | Once; H3's and N32's cases were not judged |
| P47 | Full and damaged disks | held | 7 damaged files, 10 full disks |
| P48 | Books, and the console's token | held | 30 operators, 6 lenders |
| P49 | A rolling upgrade | held | One |
| P50 | A node that is left behind | held | 4 nodes; versions of files were not tried |
| P51 | No transfer to a key of small order | held | 62 attempts |
| P52 | Finished crossings are kept | held | 7,935 lists |
| P53 | History is whole | held | 26,992 pages |
| P54 | Cursors are alike everywhere | held | 35,827 items |
| P55 | The CSV | held | 5,905 exports |
| P56 | Search and totals | held | 2,400 searches |
| P57 | Webhooks | held | 34,746 deliveries |
| P58 | Replays need a signature | held | One of each kind |
| P59 | Indexers declare and mend gaps | held | Lost, old and half-restored indexes; a lasting gap in seed 307 |
| P60 | A relay that is cut off says so | held | Two long cuts of followers; no fork was tried |
| P61 | Streams reach the newest state | held | 1,349 balances; the stream of blocks was not read |
| P62 | Quotes | held | 5,965 of 5,986 were near their fee, and the rest are of `spike`. PF12's case was not played |
| P63 | `/health`, `status` and `doctor` | **broken** | S7. No false accusation in 40,395 readings |
| P64 | Statuses and errors | held | No unlisted status; schemas were not checked |
| P65 | Clients accept no lie | held | The command line only, through 66 altered answers and 10 addresses |
| P66 | An interrupted payment is made once | held | `send` and `withdraw` only: 51 kills in 120 payments |
| P67 | Twelve words restore a wallet | held | For every refund; encryption was not checked |
| P68 | The ceremony, and the guides' commands | **broken** | S13. Every founding gave one genesis, and a rerun paid once |
| P69 | TLS | held | One relay, from two addresses |
| P70 | The devnet | not checked | One was started; `--keep` was not tried |
| P71 | Keelchain keeps what it showed | held | 3 kills and losses of power |

## Again, after the fixes

A developer repeated a shorter form at `c02bb8ce`, with the checks for P30 and P62 strict again. Nine clusters ran at once, at a load average of up to 44. No coin was lost, and no balance was wrong.

| run | result |
| --- | --- |
| Seeds 401, 402, 404 and 406, with the options of 302, 303, 305 and 307 | Held |
| Seed 403, with those of 304 | **P62**: 5 fees were far from their quotes ([N150](../bugs/N150-quote-far-from-fee.md)). And 79 quotes still said `following_keelchain` 18 or more blocks behind; those that were read fell in a burst of blocks, as in seed 301 |
| Seed 405, with the veto at 2 and `--faults keelchain_gone,mix,wipe_then_dark` | **P9**: an operator stayed stopped after sequencers lost their disks ([N68](../bugs/N68-outage-vetoes-honest-claims.md)). **P62**: 6 fees, as above |
| `migration_fee`, `fast_clocks_reclaim`, `rotation`, `whale`, `odds_and_ends`, `tls`, `liars`, `deep_reorg`, `all_disks_lost` | Held |
| `no-room` and `check/every-cheat-one-gap`, on seed 401 | Passed both checkers |
| `check/captured-in-a-storm` | Stopped for want of time, before the second checker's verdict |
