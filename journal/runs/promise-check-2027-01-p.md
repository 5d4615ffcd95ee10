# Clients' requests under faults, checked against every promise (71af2dfb)

An independent test recorded what clients sent and were told, on the unchanged programs, and judged it with a checker that shares no code with them.
In that record no coin was lost or paid twice, and no balance or proof was wrong.
Of the 141 rows, 80 held, 39 held in the part that was checked, 11 broke and 11 were not checked.
A verdict covers only these runs: most of the open bugs in the README were not tried again.

Notes marked TN come from a separate check of the clients, and those marked TO from one of the upgrades and the operators' tools. Their finds have the same letters.

## New find

- **TM1.** While nobody has vouched for the operators and one is leaving, they are accused for refusing its migration, and quotes say that nobody signs. Deposits were still minted in 7 blocks. It showed 2 times of 2, and not once the owners had consented.

## Runs

Blocks came every 2 seconds, and these bridges had 4 sequencers. All runs shared 3 cores, which were busy for most of the time.
The outside checker judged 401 and 402, and caught all 28 spoilt copies of each record. The project's own audit judged 411 to 413.

| seed | load and faults | result |
| --- | --- | --- |
| 401 | 7,113 landed requests, 1,961 withdrawals and 849 deposits, with a Keelchain node for each member. Mixed faults, power cuts, reorgs as leaders died, a deep reorg, lagging, stuck and crashed nodes, new members, full, old and damaged disks, one operator, Escapes, fee spikes and a halt | Checks failed in P3 and P75 |
| 402 | 6,298 landed requests, 1,723 withdrawals and 738 deposits. Lost and hung disks, an exit, stepped clocks, a flood, dear blocks, a bare quorum, bursts of blocks and a rolling restart. Every operator lost its disk at once | Checks failed in P9, P62 and P63, all after the operators' disks were lost |
| 411 | A sequencer, a watcher and three operators of four cheated, with reorgs at handoffs and 10 times normal fees | Passed. The slowest withdrawal took 7 blocks |
| 412 | Every sequencer sealed false claims for three operators, with the veto on | No promise broke. The run failed its own limit, since payouts then stopped and 111 withdrawals were reclaimed |
| 413 | Three operators made false claims, and then Quay halted, at 10 times normal fees | Passed |

Shorter experiments, each run once unless its row says otherwise, covered rows that no record had. One had 12 sequencers.
The cases of known bugs were run once each. LD1, LD4, LD5, PC1, PR6, PR9, PR10, QC9, QC12 and TG1 passed. OT10's is now refused at its first step. TK1, which is open, still shows.

## Verdicts

| row | verdict | failed checks in the outside record | notes |
| --- | --- | --- | --- |
| P1 | held | 0 of 3,058 |  |
| P2 | held | 0 of 1,756 |  |
| P3 | held | 4 of 14,585 | Nothing was lost or paid twice, and none with a deadline was late under the row's conditions. The 4 failed checks are withdrawals with no deadline, which are outside the 2 hours: they waited 15 blocks or more after a replacement, while an old sequencer was down |
| P4 | held | 0 of 2,963 | Also 411 to 413 |
| P5 | held | 0 of 219,162 |  |
| P6 | not checked |  | Needs the full size |
| P7 | held in part |  | 411 and 413, at 10 times normal fees: no false claim matured, and the least slack was 23 blocks. Not at full size |
| P8 | held |  | 411: reorgs of 3 at handoffs double-spent 12 deposits, beside a sequencer that proposed false mints |
| P9 | broke | 3 of 34 | U35, known: in 402 every operator lost its disk, and none got healthy until its owner consented. TM1 followed from that. Every other episode mended unaided |
| P10 | held | 0 of 42,603 |  |
| P11 | held | 0 of 16,141 |  |
| P12 | held | 0 of 32,333 |  |
| P13 | held | 0 of 394 |  |
| P14 | held | 0 of 29,830 |  |
| P15 | held | 0 of 44,838 |  |
| P16 | held | 0 of 53,277 |  |
| P17 | held | 0 of 34,324 |  |
| P18 | held | 0 of 3 | 402 |
| P19 | held in part |  | 411: beside a censor, the slowest request took 1.4 s. The turn itself was not timed |
| P20 | held | 0 of 20 | 402's flood. In the cases of QC9 and QC12, none of 100 reclaims and 55 cancels was shed. No report met a flood |
| P21 | held | 0 of 9,071 |  |
| P22 | held in part | 0 of 6 | Only sequencers with full disks ended unasked. 3% of the calls in 411 to 413 were hostile. No attack on memory |
| P23 | held | 0 of 29,367 |  |
| P24 | held | 0 of 2,078 |  |
| P25 | held | 0 of 637 |  |
| P26 | held | 0 of 1,534 | Also 175 deposits to old and new addresses, through three replacements of one seat, an exit, lag and kills. LD4's first case passes. LD4's open part was not tried |
| P27 | held | 0 of 107 |  |
| P28 | held | 0 of 10,574 |  |
| P29 | held | 0 of 914 |  |
| P30 | held in part | 0 of 340 | One lender. TO agrees |
| P31 | held | 0 of 3,683 |  |
| P32 | held | 0 of 3,441 | LD5's case passes |
| P33 | held | 0 of 3,968 | Also 60 reclaims with every operator down |
| P34 | broke | 0 of 7 | TK1, known, still shows. Otherwise it held: 401 had 7 escape transactions, and in five runs of 27 small lots every reclaim was paid once or returned, through kills, reorgs, fee spikes, a replacement and operators' return. One of 90 coins needed joins |
| P35 | held |  | A Payout landed in 2 blocks after its operator was killed and the mempool lost. After two rounds of Voids, the next withdrawal took 2 blocks. No cheat drained a baton |
| P36 | held | 0 of 4 |  |
| P37 | held in part |  | 411 to 413: none of 63 false claims was repaid. Bonds and stakes were not examined |
| P38 | held | 0 of 2,373 | Also no honest loss in 411 to 413 |
| P39 | held | 0 of 6 |  |
| P40 | held in part |  | 412: one operator stopped 24 sealed false claims. Honest claims were not examined |
| P41 | held in part |  | Deep reorgs raised `deep_reorg`, and a fork `quay_forked`. 412: a captured Quay with the veto on. Not the other rows |
| P42 | held |  | An operator joined in 401, and one left in 402. TO: a move and rotations |
| P43 | held |  | In 401 with a power cut, and three times for one seat, with every node killed two blocks later. OT10's change of addresses is now refused |
| P44 | held | 0 of 16 | TO, in part: a refounded bridge's members also need the old network file and the last state |
| P45 | held |  | Of 12, five lost disks needed no help, and six raised `history_lost` until one owner consented. With all 4 of 4 lost, none started afresh |
| P46 | held in part |  | Both operators came back from beyond Quay's history: they raised the alarm, paid, and claimed only after consent. A lot a day was not counted, and no attester was silent. See TM1 |
| P47 | held | 0 of 8 |  |
| P48 | held | 0 of 14 | The console needed its token. TO: right through upgrades and a rotation |
| P49 | held in part |  | 402: a rolling restart. The vote's timing was not checked |
| P50 | held in part |  | TO: alarms and most refusals are right. Not so: a watcher never raises `unknown_rules` in a halt, a folder of rules 3 is refused with no versions and its files' bytes change, and a newer index's refusal has no remedy |
| P51 | held | 0 of 30 |  |
| P52 | held | 0 of 11,310 |  |
| P53 | held | 0 of 39,222 | TN agrees |
| P54 | held | 0 of 27,285 |  |
| P55 | held | 0 of 8,119 | TN agrees |
| P56 | held | 0 of 804 |  |
| P57 | held | 0 of 58,842 | TN agrees |
| P58 | held | 0 of 1 |  |
| P59 | held in part |  | Indexers were killed, emptied and half restored, and P52 to P57 held. No lasting gap |
| P60 | held | 0 of 1 |  |
| P61 | held | 0 of 5,317 | TG1's case passes |
| P62 | broke | 6 of 10,056 | TM1: in 402, 6 quotes said that operators weren't working, in the block after their work was mined |
| P63 | held | 323 of 80,041 | The failed checks that were read are a true `quay_untrusted`, which outlasted what the checker allows: see P9 |
| P64 | held in part |  | Mistyped and foreign accounts were refused. Bodies were not checked against the schema |
| P65 | held |  | Through a proxy that flipped bits and replayed old answers, the command line gave no false balance or address. The project's two browser tests of liars pass. TN: the same for TypeScript, with about 3,900 lies |
| P66 | broke |  | TN: TN4, with two copies of a wallet. With one it held: 120 sends with 144 kills each paid once |
| P67 | held in part |  | Words restored wallets, which got their refunds. Leaks were not looked for |
| P68 | held in part |  | Every founder derived one genesis, and a repeated ceremony paid once. No organiser lied |
| P69 | not checked |  | No node here had a certificate |
| P70 | not checked |  | No devnet was restarted |
| P71 | held | 0 of 3 |  |
| P72 | held | 0 of 24,530 |  |
| P73 | held | 0 of 810 |  |
| P74 | held | 0 of 9,229 |  |
| P75 | broke | 45 of 2,989 | As documented: with Keelchain out of every node's reach, Quay took 45 withdrawals in the 38 s before it stops. That is 19 of these blocks, and under one real one. PC1's case passes |
| P76 | held in part | 0 of 1 | 402: under 120,000 free openings the budget rose, and was 0 again 8 s after. Shares were not measured |
| P77 | held | 0 of 12 | 401: nodes lagged, stuck and crashed |
| P78 | broke |  | U34, known: operators' calls to each other were readable. No other call was, and 118 altered or doubled packets and 90 replays changed nothing. TN agrees, but also read a few small calls of a sequencer's |
| P79 | held | 0 of 5,380 |  |
| P80 | held |  | An empty account stayed at 29 days and was gone at 33. One with a unit, and one with an open withdrawal, stayed. A replay paid nothing, the key still spent, and its address still minted. Not one with a policy |
| P81 | held |  | 52 altered pieces were each refused on arrival, and the relay synced once they were true. TN agrees. Members' snapshots were not tried |
| P82 | held | 0 of 1,588 |  |
| P83 | held | 0 of 2,255 |  |
| P84 | not checked |  | No address was derived without secrets |
| P85 | held | 0 of 242 |  |
| P86 | held in part |  | An altered statement failed. Not a proof of reserves |
| P87 | held |  | TO: live from bb0feab3 |
| P88 | held | 0 of 1 | Also reorgs of 6 to 12 during Escapes and with poor operators |
| P89 | held in part |  | TO: four refoundings were right, but for TO1. No fork |
| P90 | held |  | Operators with 3 and 12 coins paid all 511 small withdrawals within 8 blocks, beside ones of 25 coins, through kills, reorgs and a replacement |
| P91 | held in part |  | 411 and 413: three operators of four cheated. K46 is open, and was not tried |
| P92 | held in part |  | 413: false claims were challenged around a halt. Graphs were not checked against Sweeps |
| P93 | not checked |  | Needs the full size |
| P94 | held |  | TO: three of b1c5baa3's guides ran to their ends. The others were not run |
| P95 | held in part |  | TO: both stored bridges opened, and gave their answers. Not TypeScript's storage |
| P96 | held | 0 of 2,723 |  |
| P97 | held | 0 of 801 |  |
| P98 | held |  | Eight payouts were pending at a rotation. `--watch-only` paid none and cancelled three, and the new key paid the other five |
| P99 | held in part |  | Only the full token paid. Not a change of token, nor TLS |
| P100 | not checked |  | The service gave out no address here |
| P101 | held | 0 of 30,072 | TN agrees |
| P102 | held in part |  | TN: 2,999 rows were paid once through four kills, but the totals shown after an interruption are wrong (TN9) |
| P103 | not checked |  | No database was restored |
| P104 | held in part |  | A statement ended at the balance. TN agrees. Not dated periods |
| P105 | held |  | TN: 600 payouts through 51 kills, and 10,003 conversions |
| P106 | broke | 0 of 701 | TN: TN2, TN3, TN6, TN10 and TN13. On Quay, rivals under one key landed once |
| P107 | broke |  | TN: TN9 |
| P108 | broke |  | TN: TN1, TN2, TN4 and TN7 with two copies of a wallet, and TN5 and TN14 in TypeScript. It held with one copy on the command line |
| P109 | held in part |  | TN: it held for `deposit` and `descriptors`, but `serve` doesn't refuse (TN8) |
| P110 | broke |  | TN: on Keelchain, by TN1, TN2, TN3, TN5, TN10, TN11 and TN14. It held on Quay, for the errors that arose |
| P111 | held |  | TN: 10 of 10 lists were whole, beside an omitting indexer |
| P112 | held | 0 of 6,766 |  |
| P113 | held | 0 of 53 |  |
| P114 | held |  | Resubmitted, it landed once |
| P115 | not checked |  | No thief used up a hot key's nonces |
| P116 | not checked |  | `wallet addresses` was not run |
| P117 | held in part |  | Both signatures came during a change of secret, and `Retry-After` was heeded. Pauses doubled to 44 s, and were not watched up to 5 minutes |
| P118 | held in part |  | Heads came every 15 s. A sequencer took 2,048 streams, and answered the next 52 with 429. No relay was filled |
| P119 | held |  | LD1's case: a Sweep that was mined 1,100 blocks late was unswept, and its coins were minted once, to the lender |
| P120 | held | 0 of 261 |  |
| P121 | held |  | With Quay down, a relay's app loaded in Chromium, and its wallet opened over plain HTTP only on loopback. The project's browser test of a refund passes |
| P122 | held in part |  | PR10's case passes. `age` itself and `keys copy` were not run |
| P123 | held in part |  | Twins of a sequencer and an operator refused to start. Not `key_in_use` |
| P124 | held in part |  | 401: members with a spare node went on. PR6's case passes. Not a missing index |
| P125 | held in part |  | 413: 24 false claims were challenged around a halt. Not the bounty |
| P126 | held in part |  | SQLite: a live backup restored, and empty indexes rebuilt. Not PostgreSQL |
| P127 | held in part |  | The remedies worked for `history_lost` (consent, and rebuilding from an operator), `quay_untrusted`, `quay_forked`, `advance_lost` and `disk_failed`. A restart kept `quay_untrusted`. Not the other alarms, nor saved evidence |
| P128 | held in part |  | Prometheus ran the rules, with times divided by 300. Every metric exists, none fired under calm load, and 9 of 21 fired on their causes: NodeDown, NodeNotReady, NodeAlarm, QuayStalled, KeelchainStalled, LedgersApart, WithdrawalsLate, VaultShort and OperatorBondShort. TurnsFailing stays silent with no quorum, and a relay raises KeelchainStalled when only Quay has stopped |
| P129 | held in part |  | TO: it held through kills and damage, but takes any stall of a rules-3 Quay for the halt (TO2) |
| P130 | held |  | TO: from both releases |
| P131 | held |  | TO: from bb0feab3. Not TypeScript's cursors |
| P132 | held in part |  | After a fork by old disks, the steps moved a sequencer and an operator, which then carried the side. Nobody was replaced. TN agrees |
| P133 | broke |  | TO: TO1 and TO3 |
| P134 | held |  | TO: 181 killed commands each paid once. `lender send` was only tried once |
| P135 | held |  | The last operator couldn't leave. TO: a leaver, a stolen key and a newcomer |
| P136 | held in part |  | Repaid in 13 blocks, and in 42 with a signer away, where a Take waits 36. Idle credit was cashed exactly, after 145 blocks. Fee ceilings were not pressed |
| P137 | not checked |  | Needs the full size |
| P138 | not checked |  | Needs the full size |
| P139 | held in part |  | `status` and the audit, each sound and under a fault. Not `doctor`, nor a damaged record |
| P140 | held in part |  | An unknown setting was an error, and variables overrode files |
| P141 | held in part |  | PR9's case passes. No package was built, and no unit run |
