# Clients' requests under faults, checked against every promise (936030d4)

An independent test recorded what clients sent and were told, on the unchanged programs, and judged it with a checker that shares no code with them.
No coin was lost or paid twice, and no balance or proof was wrong. But both indexers lost 418 finished crossings for good, after one looked whole too early (TA3).
Of the 141 rows, 50 held, 16 held in the part that was checked, 15 broke and 60 were not checked.

## New finds

- **TA1** (the same as TC1). Splits changed with no new version of the rules, so folders of b1c5baa3 don't open, and mixed sequencers stall.
- **TA3.** A rebuilding indexer is healthy, with no gaps, while it still lacks finished crossings.
- **TA2.** A trickle of withdrawals keeps a poor operator from ever splitting, so an affordable withdrawal times out.
- **TA4.** An unpaid batch keeps a replaced sequencer's seal in use, and its reclaim then needs more than a quorum.

## Runs

Blocks came every 2 seconds, and the runs shared 4 cores. Those were 93 to 100% busy at the median in 201 to 203, and 56% in 205.

| seed | sequencers, operators | faults | landed requests, withdrawals, deposits |
| --- | --- | --- | --- |
| 201 | 7, 5 | Mixed faults twice, lost disks, damaged files, a lasting gap, half-restored indexers, rolling restarts. It was ended after 7 of 26 episodes, once crossings were lost | 9,038, 1,830, 893 |
| 202 | 4, 4, with their own Keelchain nodes | A leaver, nodes that crash, stick and lag, a deep reorg, dear blocks, fee spikes, hung disks, bursts, an Escape | 7,062, 1,771, 850 |
| 203 | 4, 4, with 14 coins each | Reorgs, a leaver, fee spikes, no operator, every disk full, every disk giving I/O errors, power cuts, no Keelchain, old disks, clocks, indexers. The driver failed at its last episode, a flood | 5,893, 2,169, 770 |
| 205 | 4, 2, with 3 coins each | A flood of free openings, a long halt | 1,443, 437, 329 |

The checker caught all 28 spoilt copies of each of the records of 202, 203 and 205.
It could not read 201's as it was, so 485 missing rows were taken from what clients had seen. One minted deposit was still missing, by all signs a migration's fee.
The checker then took that migration for a Take, which accounts for the failures that the table puts down to "201's incomplete record".

Three more runs were judged only by the project's own audit, and passed. Seed 204 had one cheating sequencer of four and three cheating operators of four.
Another run on that seed restarted and wiped nodes with 2.2 million wallets. Seed 206 offered 30,000 transfers a block for 10 blocks.

One lead did not show in three tries: a relay with a slow clock, started together with its source, gave no old answer.

## Verdicts

| row | verdict | failed checks in 201, 202, 203 and 205 | notes |
| --- | --- | --- | --- |
| P1 | held | 0 of 4,818 |  |
| P2 | held | 0 of 3,042 |  |
| P3 | broke | 514 of 24,490 | All 514 failures are lateness in 203 and 205, where operators were short of coins on purpose. Which of those were affordable was not worked out, though some in 203 were tiny. None was lost or paid twice. TA2 makes an affordable one time out |
| P4 | held | 0 of 3,683 |  |
| P5 | held | 0 of 380,875 |  |
| P6 | not checked |  | Needs the full size |
| P7 | held in part |  | 204: 30 false claims, with fees at 10 times for part of the run. None matured, and the least slack was 23 blocks |
| P8 | not checked |  | No time |
| P9 | broke | 3 of 37 | The 3 are in 201, by TA3. TA1 breaks it too |
| P10 | held | 0 of 44,711 |  |
| P11 | broke | 0 of 29,416 | Requests and balances held, but both indexers lost 418 finished crossings in 201 (TA3) |
| P12 | held | 0 of 55,507 |  |
| P13 | held | 0 of 529 |  |
| P14 | held | 0 of 52,554 |  |
| P15 | held | 0 of 72,002 |  |
| P16 | held | 0 of 80,399 |  |
| P17 | held | 0 of 41,136 |  |
| P18 | held in part | 0 of 3 | 203: every clock was stepped, `clock_wrong` rose and nothing stalled. Three sequencers of four were a day fast at once, so Quay's time stayed a day ahead |
| P19 | held in part |  | 204: with a censoring sequencer, the slowest request took 4.1 s |
| P20 | broke | 24 of 24 | PC4, known: a rival for a nonce is told `busy` with no retry |
| P21 | held | 1 of 14,761 | The 1 is from 201's incomplete record |
| P22 | held in part | 0 of 23 | No node ended unasked, but for sequencers with failed disks. There were 15,525 free openings in 40 s, and 3% hostile calls in 204. See P64 for the 500s |
| P23 | held | 0 of 47,547 |  |
| P24 | held | 0 of 3,416 |  |
| P25 | held | 0 of 800 |  |
| P26 | held | 0 of 2,756 |  |
| P27 | held | 0 of 170 |  |
| P28 | held | 0 of 18,183 |  |
| P29 | held | 0 of 2,554 |  |
| P30 | held | 0 of 485 |  |
| P31 | held | 0 of 6,206 |  |
| P32 | held | 0 of 5,738 |  |
| P33 | broke | 0 of 7,908 | It held under load. TA4 stops a reclaim though a quorum is up |
| P34 | held | 1 of 7 | The 1 is from 201's incomplete record. Seed 202 had 6 escape transactions |
| P35 | not checked |  | No time |
| P36 | held | 2 of 8 | With funded operators. The 2 are the poor operators' medians, 3 and 11 blocks |
| P37 | held in part |  | 204: none of 30 false claims was repaid. Bonds and stakes were not examined |
| P38 | held | 0 of 3,188 |  |
| P39 | held | 2 of 14 | The 2 are from 201's incomplete record |
| P40 | not checked |  | The veto was off |
| P41 | held in part |  | 202: one deep reorg raised `deep_reorg`, and did no harm |
| P42 | held in part |  | A leaver in 202 and 203. Also three rival migrations at 12.5, 18.7 and 28.1 units a vbyte, where a reorg of 5 swapped the third for the first: the leaver was retired, with no alarm. No join or rotation |
| P43 | held in part |  | Quay went on through each of the four replacements in TA4's runs, with no load. See TA4 for the margin |
| P44 | held | 0 of 26 | Old, empty and damaged disks came back. In 204 so did nodes with 2.2 million wallets, in 10 to 12 s |
| P45 | held in part |  | 201: three lost disks of seven, and every disk in turn. Not the wait for consent |
| P46 | not checked |  | No time |
| P47 | held | 5 of 35 | The 5 are the checker's: it expects a full disk's words, and the sequencers rightly named an I/O error |
| P48 | held in part | 1 of 32 | The 1 is from 201's incomplete record. Not the CSV or the console |
| P49 | broke |  | TA1: a rolling upgrade from b1c5baa3 stalls Quay at a split. Rolling restarts of one build held in 201 |
| P50 | not checked |  | Upgrades and refounding were outside this test |
| P51 | held | 0 of 33 |  |
| P52 | broke | 3 of 10,250 | In 201, by TA3 |
| P53 | held | 0 of 48,010 |  |
| P54 | held | 0 of 44,355 |  |
| P55 | held | 0 of 8,807 |  |
| P56 | held | 2 of 1,608 | The 2 are from 201's incomplete record |
| P57 | held | 0 of 96,129 |  |
| P58 | held | 0 of 1 |  |
| P59 | broke | 0 of 1 | TA3: a rebuilding indexer doesn't declare the crossings that it lacks. The checker has no rule for that |
| P60 | held | 0 of 1 |  |
| P61 | held | 0 of 8,366 |  |
| P62 | held in part | 23 of 17,560 | 5 fees were far from their quotes. The 4 that were read fell in a fee spike or an outage. 18 quotes warned that operators were not paying, in the runs where they had run out of coins |
| P63 | broke | 758 of 130,494 | TA3: healthy while incomplete. The 758 are true alarms after that loss, which the checker could not tie to a fault |
| P64 | held | 762 of 762 | Indexers answered 500 `internal` while their disks gave I/O errors, and only then. That status is documented, but the checker doesn't expect it. The message calls a sound database malformed |
| P65 | not checked |  | Needs a lying node or proxy, a stolen key or a fork |
| P66 | not checked |  | No time |
| P67 | not checked |  | No time |
| P68 | not checked |  | No time |
| P69 | not checked |  | No time |
| P70 | not checked |  | No time |
| P71 | not checked |  | No time |
| P72 | held | 0 of 33,533 |  |
| P73 | held | 0 of 1,289 |  |
| P74 | held | 0 of 12,141 |  |
| P75 | broke | 94 of 4,967 | PC1, known, in 203 |
| P76 | held in part | 0 of 1 | 206: beside a flood of transfers, all 151 withdrawals were paid within 4 blocks, and all 72 deposits minted. No shedding was seen, and shares were not measured. The openings in 205 did not overload Quay, so its one check shows nothing |
| P77 | held in part | 1 of 9 | A watcher whose node was 4 blocks behind for 55 s raised no alarm. It reads Quay's tip only now and then, so 2-second blocks probably hide the lag. Not followed up |
| P78 | not checked |  | Needs a lying node or proxy, a stolen key or a fork |
| P79 | broke | 2 of 7,875 | PC3, known, in 201 |
| P80 | not checked |  | No time |
| P81 | not checked |  | Needs a lying node or proxy, a stolen key or a fork |
| P82 | held | 0 of 2,450 |  |
| P83 | held | 0 of 5,635 |  |
| P84 | not checked |  | No time |
| P85 | held | 0 of 553 |  |
| P86 | not checked |  | No time |
| P87 | not checked |  | Upgrades and refounding were outside this test |
| P88 | held | 0 of 1 |  |
| P89 | not checked |  | Upgrades and refounding were outside this test |
| P90 | broke |  | TA2, 2 of 2. With no other traffic the small withdrawal was paid in 6 blocks |
| P91 | held in part |  | 204: three operators of four and one sequencer cheated |
| P92 | held in part |  | 204: no false claim matured. No lone watcher was tried |
| P93 | not checked |  | Needs the full size |
| P94 | not checked |  | Upgrades and refounding were outside this test |
| P95 | broke |  | TA1: no node opens a folder of b1c5baa3 whose log has such a split |
| P96 | broke | 1 of 4,719 | In 201 one payout stayed `accepted`. It dates from the crossings that were lost (TA3) |
| P97 | held | 0 of 1,382 |  |
| P98 | not checked |  | No time |
| P99 | not checked |  | No time |
| P100 | not checked |  | No time |
| P101 | broke | 1 of 36,753 | In 201 the feed stopped after that loss (TA3) |
| P102 | not checked |  | No time |
| P103 | not checked |  | No time |
| P104 | not checked |  | No time |
| P105 | not checked |  | No time |
| P106 | not checked |  | No time |
| P107 | not checked |  | No time |
| P108 | not checked |  | No time |
| P109 | not checked |  | No time |
| P110 | not checked |  | No time |
| P111 | not checked |  | No time |
| P112 | held | 0 of 6,959 |  |
| P113 | held | 0 of 113 |  |
| P114 | not checked |  | No time |
| P115 | not checked |  | Needs a lying node or proxy, a stolen key or a fork |
| P116 | not checked |  | No time |
| P117 | not checked |  | No time |
| P118 | not checked |  | No time |
| P119 | not checked |  | No time |
| P120 | held | 0 of 733 |  |
| P121 | not checked |  | No time |
| P122 | not checked |  | No time |
| P123 | not checked |  | No time |
| P124 | held | 0 of 1 |  |
| P125 | not checked |  | Needs a lying node or proxy, a stolen key or a fork |
| P126 | not checked |  | No time |
| P127 | not checked |  | No time |
| P128 | not checked |  | No time |
| P129 | not checked |  | Upgrades and refounding were outside this test |
| P130 | not checked |  | Upgrades and refounding were outside this test |
| P131 | not checked |  | Upgrades and refounding were outside this test |
| P132 | not checked |  | Needs a lying node or proxy, a stolen key or a fork |
| P133 | not checked |  | Upgrades and refounding were outside this test |
| P134 | not checked |  | No time |
| P135 | held in part |  | A leaver only |
| P136 | not checked |  | No time |
| P137 | not checked |  | Needs the full size |
| P138 | not checked |  | Needs the full size |
| P139 | not checked |  | No time |
| P140 | not checked |  | No time |
| P141 | not checked |  | No time |
