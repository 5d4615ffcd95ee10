# Clients' requests under faults, checked against every promise (7656f566)

An independent test recorded what clients sent and were told, on the unchanged programs, after the round's last fixes. It judged the records with the outside checker.
In those records no coin was lost or paid twice, and no balance or proof was wrong.
Of the 141 rows, 61 held, 50 held in the part that was checked, 7 broke and 23 were not checked.

A verdict covers only these runs:

- They ran side by side on 14 cores, in a quarter of an hour. The cores were saturated for up to 85 s of a run, and no list of faults was cut short.
- No member cheated, nothing was overloaded or at full size, and most of the open bugs in the README were not tried. A row that held here may still be broken by one of those.

## New finds

- **UB1.** If the wallet service is started while Quay is down, it exits after 30 s with an error, and stays down until someone starts it again. Nothing is lost. It showed 2 times of 2, and 6 times in 715. It did not when Quay came back after 10 s, nor, in 2 tries, when a devnet's nodes were only paused.
- **A blind leader, seen once and not repeated.** In 716 a sequencer that was cut off from Keelchain, and had raised `keelchain_lost`, led for its whole turn of 30 s. Quay's view of Keelchain stood still for those 15 blocks, and withdrawals were turned away. A turn is far shorter than a real block, so this may matter only with test blocks.

## Runs

Blocks came every 2 seconds. The checker caught all 28 spoilt copies of the record of 710.

| seed | sequencers | faults |
| --- | --- | --- |
| 710 | 4 | With small logs: power cuts with a bare quorum and during migrations. Full, old, lost and damaged disks, backups of mixed ages, and new members |
| 711 | 4 | Mixed faults. Members' own Keelchain nodes lagged and crashed. A deep reorg, every operator gone, faults of clocks, reorgs as leaders died, and long pauses |
| 713 | 4 | With small logs: faults of clocks, Keelchain out of reach, lost and hung disks, Escapes, a halt, one operator, and half-restored indexers |
| 714 | 12 | With the veto at 2: power cuts, a rolling restart, five lost or old disks, reorgs as leaders died, and mixed faults |
| 715 | 4 | Members' own Keelchain nodes stuck. Fee spikes, and 1,100 blocks with everything off. A race in the harness ended its faults of the wallet service early |
| 716 | 12 | Power cuts in a row, new members, old and lost disks, faults of indexers, reorgs as leaders died, mixed faults, and a bare quorum |

A verdict with no count comes from a shorter experiment, or from the script that first showed the bug that it names.

## The check of P77 that was narrowed

[The last check](promise-check-2027-01-q.md) excused a watcher that was 4 or 5 blocks behind from raising `keelchain_behind`, and nobody had reviewed that.

The reason is true. A watcher reads Quay's tip every 5 s, compares every 3 s, and wants a lag of 3 or more to last for 5 s. With 2-second blocks a stale tip can hide 2 blocks or so, and a lag of 4 then keeps looking like 2.
But the change excused more than had failed, and put nothing in its place. So this check excuses only a lag of 4, and adds an experiment with slower blocks that excuses nothing.
In it, a watcher that was 3, 4 or 5 behind kept the alarm up throughout, one that was 2 behind raised none, and the alarm cleared by itself. No record needed the excuse.

## Verdicts

| row | verdict | failed checks in the records | notes |
| --- | --- | --- | --- |
| P1 | held | 0 of 4,315 |  |
| P2 | held | 0 of 3,413 |  |
| P3 | held | 4 of 11,459 | Nothing was lost or paid twice, and none with a deadline was late under the row's conditions. The 4 failed checks are withdrawals with no deadline, which waited out 716's blind leader. Others were late outside the conditions: with no quorum or operator, and 62 whose reorgs left no block standing (K17) |
| P4 | held in part | 0 of 2,357 | Every operator was honest |
| P5 | broke | 0 of 231,614 | TY4, known: see P11. Every record passed |
| P6 | not checked |  | Needs the full size |
| P7 | not checked |  | No member cheated |
| P8 | held |  | Reorgs of 1 to 5 came as the leader was killed, and double-spent deposits. P1 and P2 held through them |
| P9 | broke | 0 of 56 | TD1, known, showed, and its control passed. UB1 is new. In the records every member mended by itself |
| P10 | held | 0 of 51,274 |  |
| P11 | broke | 0 of 21,431 | TY4, known, showed: with every member on an image, a minted deposit of 7 coins was lost. The records lost nothing, and in TS1's case the sequencers now held back |
| P12 | held | 0 of 29,933 |  |
| P13 | held | 0 of 481 |  |
| P14 | held | 0 of 28,121 |  |
| P15 | held | 0 of 39,562 |  |
| P16 | held | 0 of 48,033 |  |
| P17 | held | 0 of 32,780 |  |
| P18 | held | 0 of 6 |  |
| P19 | not checked |  | No member cheated |
| P20 | held in part | 0 of 25 | Rivals got their 429s. There was no flood |
| P21 | held | 0 of 7,396 |  |
| P22 | held in part | 6 of 11 | No caller was hostile. Sequencers with full disks ended, as documented. The 6 failed checks are UB1, which is counted under P9 |
| P23 | held | 0 of 36,022 |  |
| P24 | held | 0 of 3,167 |  |
| P25 | held | 0 of 659 |  |
| P26 | held | 0 of 2,867 |  |
| P27 | held | 0 of 363 |  |
| P28 | held | 0 of 11,933 |  |
| P29 | held | 0 of 1,712 |  |
| P30 | held in part | 0 of 374 | One lender |
| P31 | held | 0 of 2,891 |  |
| P32 | broke | 135 of 3,407 | In 716, withdrawals were turned away while a leader that couldn't reach Keelchain kept its turn |
| P33 | held | 0 of 3,206 |  |
| P34 | held | 0 of 7 | 713 had 7 escape transactions, through a reorg, with every operator dead |
| P35 | held in part |  | Operators were killed with Payouts out, and reclaims were followed by Voids. Nobody cheated |
| P36 | held | 0 of 12 |  |
| P37 | not checked |  | No member cheated |
| P38 | held | 0 of 2,499 |  |
| P39 | held | 0 of 18 |  |
| P40 | held in part | 0 of 55 | 714, with the veto at 2, had no early Take and no Veto of an honest claim. Quay was never captured |
| P41 | held in part |  | A deep reorg dropped a Sweep, raised `deep_reorg` and stopped the bridge. Not the other rows |
| P42 | held in part |  | Operators joined, and one left through four power cuts. Not a move |
| P43 | held |  | With 4 sequencers and with 12, each time with a power cut at the handover |
| P44 | held | 0 of 29 |  |
| P45 | held in part |  | Five lost or old disks of 12, and two of 4, needed no help. With all 4 lost, none started afresh. Not 6 or 12 of 12 |
| P46 | held in part |  | Operators on old and empty disks were vouched for with no help. Not U35, nor the ration |
| P47 | held | 0 of 8 |  |
| P48 | held | 0 of 42 |  |
| P49 | held in part |  | 714 had a rolling restart, and a vote of all halted a bridge of b1c5baa3. Not the two weeks, nor a cancelled vote |
| P50 | held in part |  | Every node of b1c5baa3 raised `unknown_rules` at the halt. Nothing else |
| P51 | held | 0 of 19 |  |
| P52 | held | 0 of 11,435 |  |
| P53 | held | 0 of 41,099 |  |
| P54 | held | 0 of 25,453 |  |
| P55 | held | 0 of 8,547 |  |
| P56 | held | 0 of 2,412 |  |
| P57 | held | 0 of 56,642 |  |
| P58 | held | 0 of 1 |  |
| P59 | held |  | Indexers were killed, emptied and half restored, and P52 to P57 held afterwards |
| P60 | held in part |  | A relay that was cut off raised `quay_stalled`, and a new one behind it answered nothing. No fork or invalid block |
| P61 | held | 0 of 5,069 |  |
| P62 | held in part | 1 of 12,484 | As a long pause ended, one quote was a step of the tariff, 41,250 units, under the fee that was charged. It said `following_keelchain: false`. The last check saw the same, and it was not traced |
| P63 | held | 0 of 101,417 |  |
| P64 | held in part |  | Mistyped and foreign accounts were refused, and every status was a listed one. Bodies were not checked against the schema |
| P65 | not checked |  | No node lied |
| P66 | held in part |  | With one copy of a wallet, 120 payments each paid once through kills. Not `resume()` or `pay-batch` |
| P67 | held in part |  | Words restored wallets, which got their refunds |
| P68 | held in part |  | There was always one genesis, and a repeated ceremony paid once, even after a bump |
| P69 | held in part |  | A relay served its certificate, and read a renewal in time. Nobody called from another machine |
| P70 | held |  |  |
| P71 | held | 0 of 3 |  |
| P72 | held | 0 of 19,750 |  |
| P73 | held | 0 of 623 |  |
| P74 | held | 0 of 15,469 |  |
| P75 | broke | 43 of 2,655 | As documented, and as in the last check: with Keelchain out of every node's reach, Quay took 37 withdrawals in the first 30 s or so. It took 6 more under 716's blind leader |
| P76 | not checked |  | Nothing was overloaded |
| P77 | held | 0 of 9 | Also watchers 2, 3, 4 and 5 blocks behind: see above |
| P78 | not checked |  | No proxy was put between members |
| P79 | held | 0 of 4,526 | TU1's case now gets a gap |
| P80 | not checked |  | Time was not advanced |
| P81 | not checked |  | No peer lied |
| P82 | held | 0 of 1,308 |  |
| P83 | held | 0 of 2,762 |  |
| P84 | held in part |  | Two payments to such addresses were minted. `refund_key` was not read |
| P85 | held | 0 of 192 |  |
| P86 | held in part |  | An altered statement failed, and so did a replaced key's proof of reserves |
| P87 | held in part |  | Small bridges were upgraded from bb0feab3 and b1c5baa3. Balances were not compared |
| P88 | held | 0 of 1 |  |
| P89 | held in part |  | A small bridge was refounded, and the new one got healthy. Balances were not compared |
| P90 | not checked |  | No operator was poor |
| P91 | not checked |  | No member cheated |
| P92 | not checked |  | No member cheated |
| P93 | not checked |  | Needs the full size |
| P94 | held in part |  | The example exchange opened the books that b1c5baa3's wrote |
| P95 | held in part |  | Members' folders and a wallet of b1c5baa3 opened. Not an index, a client's storage or a service's database |
| P96 | held | 0 of 2,225 | The service was often killed. Pending payouts would wait out UB1, but the harness started it again |
| P97 | held | 0 of 649 |  |
| P98 | held |  |  |
| P99 | held |  |  |
| P100 | held in part |  | Through a kill, and a timed-out deposit was refunded. Not across a change of members |
| P101 | held | 0 of 16,603 |  |
| P102 | held in part |  | Bad last rows, unclosed quotes, overlapping files and a repeat. Not 100,000 rows |
| P103 | held in part |  | A live backup was restored, and a second database ran. Neither paid twice |
| P104 | held in part |  | A statement ended at the balance |
| P105 | held in part |  | TV3's case passed, and conversions were exact |
| P106 | held in part | 0 of 344 | Rivals under one key on Quay, `send --id`, and the cases of TV7 and TX3. Not U27 |
| P107 | held in part |  | With no terminal and no `--yes`, nothing was paid. Fees were not compared |
| P108 | held in part |  | The cases of TV7 and TX4 passed |
| P109 | held in part |  | No address was shown before the trial. None was signed |
| P110 | held in part |  | The cases of TV5, TX5 and UA1 passed |
| P111 | held in part |  | The cases of CN1 and CN3 passed |
| P112 | held | 0 of 5,211 |  |
| P113 | held | 0 of 62 |  |
| P114 | held |  | Submitted three times, it landed once |
| P115 | held in part |  | The cases of QC7 and QC8 passed |
| P116 | held in part |  | `--refund-to` gave a PSBT for a timed-out payment. No address was closed |
| P117 | held in part |  | The cases of TX1 and CN11 passed. No secret was changed |
| P118 | held in part |  | Heads came every 15 s, and a member took 2,048 streams. Not a relay's limit |
| P119 | held in part |  | In 715 everything was off for 1,100 blocks and the mempool was lost. No Sweep was mined late |
| P120 | held | 0 of 504 |  |
| P121 | not checked |  | No browser was used |
| P122 | held in part |  | Only `keys copy` |
| P123 | held in part |  | An operator's twin refused to start, and TW1's case passed |
| P124 | not checked |  | No member with a spare node had its first one stuck |
| P125 | not checked |  | No member cheated |
| P126 | held in part |  | Empty and old SQLite indexes rebuilt, and a live backup restored. Not PostgreSQL |
| P127 | held in part |  | The remedy for `advance_lost` worked |
| P128 | not checked |  | Prometheus was not run |
| P129 | broke |  | As documented: once, a halt of bb0feab3 wasn't clean, so Quay didn't resume, and only the logs said why. The remedy was not tried. Two more runs of that upgrade resumed. The cases of TW4, TY1 and OT16 passed |
| P130 | broke |  | TY5, known, showed. `--undo` refused after a new block |
| P131 | not checked |  | No upgraded bridge was watched |
| P132 | not checked |  | Quay never forked |
| P133 | held in part |  | A vault was moved after a bumped top-up. `move` was not killed |
| P134 | held in part |  | Both `send`s paid once through 6 kills each. `withdraw` paid once, but was not killed |
| P135 | held in part |  | The last operator couldn't leave, and a newcomer joined by consent |
| P136 | not checked |  | Repayment was not timed |
| P137 | not checked |  | Needs the full size |
| P138 | not checked |  | Needs the full size |
| P139 | held in part |  | `status` and `doctor`. Not `audit` |
| P140 | held in part |  | An unknown setting was an error, variables overrode files, and OT17's case passed |
| P141 | not checked |  | Nothing was built |
