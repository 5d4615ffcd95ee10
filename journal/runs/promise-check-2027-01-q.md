# Clients' requests under faults, checked against every promise (f72f98c4)

An independent test recorded what clients sent and were told, on the unchanged programs, and judged it with the outside checker.
In those records no coin was lost or paid twice, and no balance or proof was wrong. In an experiment of its own, [TS1](../bugs/TS1-sweeps-that-a-comeback-ignores.md) still lost a confirmed transfer.
Of the 141 rows, 57 held, 31 held in the part that was checked, 5 broke and 48 were not checked.

A verdict covers only these runs:

- The bridges had 4 sequencers, or 5 in 504. All shared 2 cores, which were saturated for much of the time.
- No member cheated, nothing was overloaded or at full size, and most of the open bugs in the README were not tried.
- One check of P77 was narrowed by its author after it failed, and nobody reviewed that.
- It was made before [the fixes after f72f98c4](tests-of-fixes-2027-01.md#the-fixes-after-f72f98c4), TS1's among them. The table doesn't count TV1 to TV7 and TW1 to TW5, which two other tests found meanwhile.

## New find

- **TU1.** An indexer that has copied its history from another is healthy, but streams those payments with no proof, and tells of no gap. The payments are true. It showed 2 times of 2, and not on the indexer that kept its disk.

## Runs

Blocks came every 2 seconds. The checker caught all 28 spoilt copies of the records of 500 and 600.

| seed | faults |
| --- | --- |
| 500 | Mixed faults, and reorgs as leaders died |
| 501 | With small logs: power cuts in a row, with a bare quorum and during migrations. Full, old, lost and damaged disks, new members, and faults of indexers |
| 502 | Members' own Keelchain nodes lagged, stuck and crashed. A deep reorg, fee spikes, and 1,100 blocks with everything off |
| 503 | With small logs: faults of clocks, Keelchain out of reach, lost and hung disks, Escapes, a halt, one operator, and half-restored indexers |
| 504 | With the veto at 2: power cuts, a rolling restart, lost disks and reorgs |
| 505 | With small logs: backups of mixed ages, and faults of indexers |
| 506 | Another 1,100 blocks with everything off |
| 600, 601 | Much of the above, with backups of mixed ages, every operator gone, and long pauses |

A verdict with no count comes from a shorter experiment.

## Verdicts

| row | verdict | failed checks in the records | notes |
| --- | --- | --- | --- |
| P1 | held | 0 of 6,757 |  |
| P2 | held | 0 of 4,848 |  |
| P3 | held | 0 of 17,640 | Nothing was lost or paid twice, and none was late under the row's conditions. Outside them some were: with no quorum or operator, and 44 whose reorgs left no block standing (K17). The record includes 36 that were paid to deposit addresses and an operator's wallet |
| P4 | held in part | 0 of 3,699 | Every operator was honest |
| P5 | broke | 0 of 256,613 | By TS1: see P11. Every record passed |
| P6 | not checked |  | Needs the full size |
| P7 | not checked |  | No member cheated |
| P8 | held |  | Reorgs of 1 to 5 came as the leader was killed, and double-spent deposits. P1 and P2 held through them |
| P9 | broke | 3 of 76 | TD1, known, showed 2 times of 2, and its control passed. The 3 failed checks follow two mistakes of the harness: in 501 it wiped the only whole archive (2), and in 600 it deleted a signing log, which takes consent |
| P10 | held | 0 of 65,370 | Also with two disks of four lost, and with empty disks whose source was cut off |
| P11 | broke | 0 of 28,488 | TS1, known, showed 2 times of 2: with every member on an image, a confirmed transfer was lost and no alarm rose. The records lost nothing, and with only the sequencers on images they held back |
| P12 | held | 0 of 42,070 |  |
| P13 | held | 0 of 793 |  |
| P14 | held | 0 of 42,710 |  |
| P15 | held | 0 of 57,571 |  |
| P16 | held | 0 of 67,622 |  |
| P17 | held | 0 of 45,315 |  |
| P18 | held | 0 of 6 |  |
| P19 | not checked |  | No member cheated |
| P20 | held in part | 0 of 39 | Rivals got their 429s. There was no flood |
| P21 | held | 0 of 10,929 |  |
| P22 | held in part | 1 of 9 | No caller was hostile. Sequencers with full disks ended, as documented. The failed check is 506's wallet service, which was started while all of Quay was off, and exited. It worked after a restart |
| P23 | held | 0 of 51,701 |  |
| P24 | held | 0 of 4,936 |  |
| P25 | held | 0 of 1,096 |  |
| P26 | held | 0 of 4,206 |  |
| P27 | held | 0 of 389 |  |
| P28 | held | 0 of 17,795 |  |
| P29 | held | 0 of 3,079 |  |
| P30 | held in part | 0 of 536 | One lender |
| P31 | held | 0 of 4,441 |  |
| P32 | held | 0 of 5,549 |  |
| P33 | held | 38 of 4,815 | All 38 are from 502, which mined 1,100 blocks at once, so that their timestamps ran minutes ahead of the clock. 506 waited for the clock, and none of its 101 checks failed |
| P34 | held | 0 of 7 | 503 had 7 escape transactions, through a reorg, with every operator dead |
| P35 | held in part |  | Operators were killed with Payouts out, and reclaims were followed by Voids. Nobody cheated |
| P36 | held in part | 2 of 18 | Both are from 504, with the veto on and saturated cores, where the medians were 8 and 2. It was not run again on idle cores |
| P37 | not checked |  | No member cheated |
| P38 | held | 0 of 4,092 |  |
| P39 | held | 0 of 23 |  |
| P40 | held in part | 0 of 100 | 504, with the veto at 2, had no early Take and no Veto of an honest claim. Quay was never captured |
| P41 | held in part |  | A deep reorg dropped a Sweep, raised `deep_reorg` and stopped the bridge. Not the other rows |
| P42 | held in part |  | Twice an operator joined, and left through four power cuts. Not a move or a rotation |
| P43 | held |  | Twice, with a power cut at the handover and followers on old disks |
| P44 | held | 0 of 23 |  |
| P45 | held in part |  | Two lost disks of 4, and of 5, needed no help. With all 4 lost, none started afresh. Not with 12 |
| P46 | held in part |  | Operators on old and empty disks were vouched for with no help. Not U35, nor the ration |
| P47 | held | 0 of 16 |  |
| P48 | held | 0 of 55 | The console needed its token |
| P49 | held in part |  | 504 had a rolling restart. Nobody voted |
| P50 | not checked |  | No upgrade or refounding was run |
| P51 | held | 0 of 29 |  |
| P52 | held | 0 of 14,464 | This leaves out the lists of 501, whose archive the harness wiped. They were rebuilt from its history, so that its other rows could be judged |
| P53 | held | 0 of 57,402 |  |
| P54 | held | 0 of 36,411 |  |
| P55 | held | 0 of 10,843 |  |
| P56 | held | 0 of 3,618 |  |
| P57 | held | 0 of 80,644 |  |
| P58 | held | 0 of 2 |  |
| P59 | held |  | Indexers were killed, emptied and half restored. They declared their gaps, and mended them or raised an alarm |
| P60 | held | 0 of 2 |  |
| P61 | held | 0 of 8,865 |  |
| P62 | held in part | 2 of 14,968 | Just after outages, 2 quotes were one step of the tariff, 41,250 units, from the fee that was charged. One node had been paused, and said `following_keelchain: false`. The other quote was too dear. Neither was traced further |
| P63 | held | 467 of 140,199 | The failed checks are true alarms, which outlasted the harness's two mistakes: see P9 |
| P64 | held in part |  | Mistyped and foreign accounts were refused, and every status was a listed one. Bodies were not checked against the schema |
| P65 | not checked |  | A client's promise, which these records don't cover |
| P66 | held in part |  | With one copy of a wallet, 120 payments through 120 kills each paid once |
| P67 | held in part |  | Words restored wallets, which got their refunds |
| P68 | held in part |  | There was always one genesis, and a repeated ceremony paid once |
| P69 | not checked |  | A client's promise, which these records don't cover |
| P70 | not checked |  | A client's promise, which these records don't cover |
| P71 | held | 0 of 3 |  |
| P72 | held | 0 of 29,814 |  |
| P73 | held | 0 of 994 |  |
| P74 | held | 0 of 20,352 |  |
| P75 | broke | 31 of 4,512 | As documented, and as in the last check: with Keelchain out of every node's reach, Quay took 31 withdrawals in the first 30 s or so |
| P76 | not checked |  | Nothing was overloaded |
| P77 | held in part | 1 of 19 | A watcher was 4 blocks behind with no alarm. It reads Quay's tip every 5 s, which is 2.5 of these blocks, so the check's author then narrowed it. Nobody reviewed that |
| P78 | not checked |  | No proxy was used |
| P79 | broke | 3 of 6,309 | TU1. The order, the endings and once-only delivery held |
| P80 | not checked |  | Time was not advanced |
| P81 | not checked |  | No peer lied |
| P82 | held | 0 of 1,919 | Not across rotations |
| P83 | held | 0 of 3,399 |  |
| P84 | not checked |  | A client's promise, which these records don't cover |
| P85 | held | 0 of 286 |  |
| P86 | held in part |  | An altered statement failed. Not a proof of reserves |
| P87 | not checked |  | No upgrade or refounding was run |
| P88 | held | 0 of 2 | Reorgs of 12 and 6 |
| P89 | not checked |  | No upgrade or refounding was run |
| P90 | not checked |  | No operator was poor |
| P91 | not checked |  | No member cheated |
| P92 | not checked |  | No member cheated |
| P93 | not checked |  | Needs the full size |
| P94 | not checked |  | No upgrade or refounding was run |
| P95 | not checked |  | No upgrade or refounding was run |
| P96 | held | 0 of 3,373 |  |
| P97 | held | 0 of 994 |  |
| P98 | not checked |  | A client's promise, which these records don't cover |
| P99 | held in part |  | Only the full token paid |
| P100 | not checked |  | A client's promise, which these records don't cover |
| P101 | held | 0 of 30,289 |  |
| P102 | not checked |  | A client's promise, which these records don't cover |
| P103 | not checked |  | A client's promise, which these records don't cover |
| P104 | held in part |  | A statement ended at the balance |
| P105 | not checked |  | A client's promise, which these records don't cover |
| P106 | held in part | 0 of 479 | Rivals under one key on Quay, and `send --id`. Not on Keelchain |
| P107 | not checked |  | A client's promise, which these records don't cover |
| P108 | not checked |  | A client's promise, which these records don't cover |
| P109 | not checked |  | A client's promise, which these records don't cover |
| P110 | not checked |  | A client's promise, which these records don't cover |
| P111 | not checked |  | A client's promise, which these records don't cover |
| P112 | held | 0 of 8,132 |  |
| P113 | held | 0 of 70 |  |
| P114 | held |  | Submitted three times, it landed once |
| P115 | not checked |  | A client's promise, which these records don't cover |
| P116 | not checked |  | A client's promise, which these records don't cover |
| P117 | not checked |  | A client's promise, which these records don't cover |
| P118 | held in part |  | Heads came every 15 s |
| P119 | held in part |  | In 502 everything was off for 1,100 blocks and the mempool was lost. Each deposit was minted or refunded once. No Sweep was mined late |
| P120 | held | 0 of 904 |  |
| P121 | not checked |  | A client's promise, which these records don't cover |
| P122 | not checked |  | A client's promise, which these records don't cover |
| P123 | held in part |  | An operator's twin refused to start. But see TW1 |
| P124 | held in part | 0 of 1 | Members with a spare node went on. No node had quirks |
| P125 | not checked |  | No member cheated |
| P126 | held in part |  | Empty and old SQLite indexes rebuilt |
| P127 | held in part |  | The remedies worked for `advance_lost` and for a lost signing log |
| P128 | not checked |  | Prometheus was not run |
| P129 | not checked |  | No upgrade or refounding was run |
| P130 | not checked |  | No upgrade or refounding was run |
| P131 | not checked |  | No upgrade or refounding was run |
| P132 | not checked |  | No upgrade or refounding was run |
| P133 | not checked |  | No upgrade or refounding was run |
| P134 | not checked |  | Not run |
| P135 | held in part |  | The last operator couldn't leave, and a newcomer joined by consent |
| P136 | not checked |  | Repayment was not timed |
| P137 | not checked |  | Needs the full size |
| P138 | not checked |  | Needs the full size |
| P139 | held in part |  | Only `status` |
| P140 | held in part |  | An unknown setting was an error, and variables overrode files |
| P141 | not checked |  | Nothing was built |
