# Clients' requests under faults, checked against every promise (a9c05e2b)

An independent test recorded what clients sent and were told, on the unchanged programs, and judged it with a checker that shares no code with them.
In that record no coin was lost or paid twice, and no balance or proof was wrong. One separate try of killed sends failed, probably by the test's own fault: see P66.
Of the 141 rows, 59 held, 39 held in the part that was checked, 9 broke and 34 were not checked.
A verdict covers only these runs: most of the open bugs in the README were not tried again.

## New find

- **TG1.** An account's stream at a replaced sequencer stays open, with keep-alives, and never tells a later payment. It showed 3 times of 3, and not at a sequencer that stayed.

## Runs

Blocks came every 2 seconds, and every bridge had 4 sequencers. All runs shared 2 cores, which were fully busy for most of the time, so lateness says little.
The outside checker judged the runs numbered 30x. Those numbered 31x were judged only by the project's own audit.

| seed | load and faults | result |
| --- | --- | --- |
| 301 | 8,158 landed requests, 2,193 withdrawals and 1,156 deposits, with rivals under one payment key. Mixed faults, reorgs as leaders died, power cuts, no Keelchain, new members, half-restored indexers, full, old and damaged disks, one operator and none, a rolling restart | Checks failed in P3, P63 and P75. All 28 spoilt copies of the record were caught |
| 311 | A sequencer and three operators of four cheated in 13 ways, with reorgs at handoffs and 10 times normal fees | Failed: 9 withdrawals were late. The cores were starved, and the median request took 6.8 s |
| 312 | Every sequencer sealed false claims for three operators, with the veto on | Passed |
| 313 | Three operators made false claims, and then Quay halted, at 10 times normal fees | Passed |
| 311 | A second run of 311, with less else running | Passed: the slowest withdrawal took 6 blocks, and the median request 87 ms |
| 302 | 1,470 landed requests, 351 withdrawals and 264 deposits, with a Keelchain node for each member. Lagging nodes, a flood of openings as the leader died, a deep reorg, stepped clocks | No check failed. All 28 spoilt copies were caught |
| 314 | No cheats. 16,000 transfers a block for 10 blocks, as the leader died | Passed. Nothing was shed, and the slowest withdrawal took 3 blocks |

Quay also resumed after a power cut while Keelchain stayed down, in one try.

The cases of 22 known bugs were run once each:

- **Passed:** EX3, EX12, EX14, EX15, PC1, PC3, PC4, QC7 and U4.
- **Still show:** LD4, LD5, OT10 and PR10, which are open. So does QC3, which is listed as fixed: see P12.
- **Failed in their set-up:** EX6, EX7, OT17 and PR9 were started from the wrong folder. PC2 and QC1 found their wallet empty, and PR6 found no Keelchain, all on starved cores. EX10's set-up pays ids that look like dates, which are now refused.

Eight were run again, on quieter cores. EX6, EX7, OT17, PC2, QC1 and QC3 passed. PR6 and PR9, which are open, showed.

## Verdicts

| row | verdict | failed checks in the outside record | notes |
| --- | --- | --- | --- |
| P1 | held | 0 of 2,303 |  |
| P2 | held | 0 of 1,464 |  |
| P3 | broke | 16 of 10,113 | Nothing was lost or paid twice. The first run of 311, on starved cores, paid 9 late, the worst in 14 blocks. Its second run's worst was 6. In 301, 192 were late through outages, and 16 of those then took 6 or more sound blocks |
| P4 | held | 0 of 2,017 |  |
| P5 | held | 0 of 149,180 |  |
| P6 | not checked |  | Needs the full size |
| P7 | held in part |  | 311 and 313, at 10 times normal fees: no false claim matured, and the least slack was 20 blocks. Not at full size |
| P8 | held |  | 311: reorgs of 3 at handoffs double-spent deposits, beside a sequencer that proposed false mints. 301 had reorgs as the leader died |
| P9 | held | 0 of 21 |  |
| P10 | held | 0 of 30,075 |  |
| P11 | held | 0 of 12,358 |  |
| P12 | held | 0 of 22,135 | In one of two runs of QC3's case, a sequencer answered *undetermined*, which the case counts as the bug. It didn't serve the block, and probably stopped before it had it. The wallet got the outcome |
| P13 | held | 0 of 322 |  |
| P14 | held | 0 of 20,668 |  |
| P15 | held | 0 of 30,332 |  |
| P16 | held | 0 of 34,131 |  |
| P17 | held | 0 of 19,310 |  |
| P18 | held | 0 of 3 |  |
| P19 | held in part |  | 311's second run: beside a censor, the slowest request took 2.2 s |
| P20 | held in part | 0 of 6 | 302 was overloaded, and PC4's case passes. No reclaim or report met the flood |
| P21 | held | 0 of 6,632 |  |
| P22 | held in part | 0 of 4 | Only sequencers with full disks ended unasked. 3% of 311's calls were hostile |
| P23 | held | 0 of 16,088 |  |
| P24 | held | 0 of 1,793 |  |
| P25 | held | 0 of 427 |  |
| P26 | broke | 0 of 1,376 | It held under load. LD4, known, still shows |
| P27 | held | 0 of 24 |  |
| P28 | held | 0 of 7,895 |  |
| P29 | held | 0 of 595 |  |
| P30 | held | 0 of 113 |  |
| P31 | held | 0 of 2,544 |  |
| P32 | broke | 0 of 2,511 | It held under load. LD5, known, refused 11 of 45 |
| P33 | held | 0 of 2,631 |  |
| P34 | not checked |  | No time |
| P35 | not checked |  | No time |
| P36 | held | 0 of 4 |  |
| P37 | held in part |  | 311 to 313: no false claim was repaid. Bonds and stakes were not examined |
| P38 | held | 0 of 1,312 |  |
| P39 | held | 0 of 7 |  |
| P40 | held in part |  | 312: one operator stopped 24 sealed false claims. There were no honest claims |
| P41 | held in part |  | 302: a deep reorg raised `deep_reorg`, and did no harm. 312: a captured Quay with the veto on |
| P42 | held in part |  | 301: an operator joined under load. No move or rotation |
| P43 | broke |  | OT10, known, still shows: a change of addresses is reported as done, and isn't. Replacements by a new key held, under load with a power cut, and with every operator down |
| P44 | held | 0 of 15 |  |
| P45 | held in part |  | 301: one old or lost disk of four, after a power cut. Not the wait for consent |
| P46 | not checked |  | No time |
| P47 | held | 0 of 8 |  |
| P48 | held in part | 0 of 16 | The checker first failed all 4 operators' books, for not knowing the new item `cashed`. It now compares that too. Not the CSV or the console |
| P49 | held in part |  | 301: a rolling restart. No vote for new rules |
| P50 | not checked |  | Upgrades and refounding were outside this test |
| P51 | held | 0 of 20 |  |
| P52 | held | 0 of 5,171 |  |
| P53 | held | 0 of 19,809 |  |
| P54 | held | 0 of 19,056 |  |
| P55 | held | 0 of 3,581 |  |
| P56 | held | 0 of 804 |  |
| P57 | held | 0 of 51,356 |  |
| P58 | held | 0 of 1 |  |
| P59 | held in part |  | 301: indexers were killed, emptied and half restored, and P52 to P57 held. No lasting gap |
| P60 | held | 0 of 2 |  |
| P61 | broke | 0 of 3,485 | It held under load. TG1 breaks it |
| P62 | held | 0 of 5,450 |  |
| P63 | held | 7 of 43,721 | 301's 7 are a true `index_incomplete`, from an emptied index that took longer to refill than the checker allows |
| P64 | held in part |  | 301 had no unlisted status. Bodies were not checked against the schema |
| P65 | not checked |  | Needs a lying node or proxy, or a fork |
| P66 | held in part |  | 120 sends with 166 kills each paid once. A first try failed, by all signs with a second payment. It had ignored a killed run's output, so it probably repeated a send that had printed its result. That was not confirmed. Not `resume()` |
| P67 | held in part |  | Words restored a wallet, and restored wallets got their refunds |
| P68 | held in part |  | Every founder derived the same genesis. Not a repeated ceremony |
| P69 | held in part |  | TLS and local plain HTTP were served. A renewal was seen after 61 s, with a look every 2 s. Not a call from another machine |
| P70 | held |  | A kept devnet had the same balances after a restart |
| P71 | held | 0 of 3 |  |
| P72 | held | 0 of 16,389 |  |
| P73 | held | 0 of 493 |  |
| P74 | held | 0 of 5,771 |  |
| P75 | broke | 57 of 2,079 | 301: no node could reach Keelchain for 50 s, and Quay took 57 withdrawals while far behind. It stops only after about 38 s, as the manual says, which is 19 of these blocks and under one real one. PC1's own case passes |
| P76 | held in part | 0 of 1 | 302: under 120,000 free openings the budget rose, and was 0 again 10 s after. Other work kept its promises. Shares were not measured |
| P77 | held in part | 0 of 8 | 302: lag of one and two blocks. No node was further behind |
| P78 | not checked |  | Needs a lying node or proxy, or a fork |
| P79 | held | 0 of 3,779 | PC3's case passes too |
| P80 | not checked |  | No time |
| P81 | not checked |  | Needs a lying node or proxy, or a fork |
| P82 | held | 0 of 1,261 |  |
| P83 | held | 0 of 1,271 |  |
| P84 | held |  | One derived address was paid |
| P85 | held | 0 of 158 |  |
| P86 | held in part |  | Nine top-level fields of a statement and a proof of reserves were altered, and each failed. EX15's case passes |
| P87 | not checked |  | Upgrades and refounding were outside this test |
| P88 | held | 0 of 1 |  |
| P89 | not checked |  | Upgrades and refounding were outside this test |
| P90 | not checked |  | No time |
| P91 | held in part |  | 311 and 313: three operators of four cheated. K46 is open, and was not tried |
| P92 | held in part |  | 313: false claims were challenged with Quay halted. Graphs were not checked against Sweeps |
| P93 | not checked |  | Needs the full size |
| P94 | not checked |  | Upgrades and refounding were outside this test |
| P95 | not checked |  | Upgrades and refounding were outside this test |
| P96 | held | 0 of 2,290 |  |
| P97 | held | 0 of 665 |  |
| P98 | not checked |  | No time |
| P99 | held in part |  | Only the full token paid. Not a change of token |
| P100 | held in part |  | A reference kept its address through a power cut. The first try's call was malformed. EX14's case passes, though that bug is open |
| P101 | held | 0 of 13,382 |  |
| P102 | held in part |  | 100 rows were paid once through two kills and three repeats. Three bad files paid nothing |
| P103 | held in part |  | A live backup was restored, and paid nothing twice. EX3's case passes |
| P104 | held in part |  | One day's 108 entries added up to the balance |
| P105 | not checked |  | No time |
| P106 | held in part | 0 of 483 | 301: rivals under one payment key landed once. U4's case passes, but its open part, `pay` and `deposit`, was not tried |
| P107 | held in part |  | A send showed its fee, and paid nothing without consent |
| P108 | not checked |  | No time |
| P109 | not checked |  | No time |
| P110 | not checked |  | No time |
| P111 | not checked |  | No time |
| P112 | held | 0 of 4,201 |  |
| P113 | held | 0 of 46 |  |
| P114 | held |  | Four submissions around a sequencer's kill landed once |
| P115 | held in part |  | QC7's case passes: a replaced key stays out. Not a thief's use of nonces |
| P116 | held in part |  | EX12's case passes. Not closed addresses |
| P117 | not checked |  | No time |
| P118 | held in part |  | Heads came every 15 s. No node was filled |
| P119 | not checked |  | No time |
| P120 | held | 0 of 168 |  |
| P121 | not checked |  | No time |
| P122 | broke |  | PR10, known, still shows: a key file in age's binary form is refused. `age` alone did open a key file |
| P123 | held in part |  | An operator's twin refused to start |
| P124 | broke |  | PR6, known, still shows |
| P125 | held in part |  | 313: 24 false claims were challenged during a halt. Not the bounty |
| P126 | held in part |  | SQLite: a restored index and an empty one gave the same CSV as before. Not PostgreSQL |
| P127 | not checked |  | No time |
| P128 | not checked |  | No time |
| P129 | not checked |  | Upgrades and refounding were outside this test |
| P130 | not checked |  | Upgrades and refounding were outside this test |
| P131 | not checked |  | Upgrades and refounding were outside this test |
| P132 | not checked |  | Needs a lying node or proxy, or a fork |
| P133 | not checked |  | Upgrades and refounding were outside this test |
| P134 | held in part |  | `operator send` and `lender send` were killed and rerun, and paid once |
| P135 | held in part |  | A newcomer was admitted. The last operator couldn't leave, though it was told only of "a transaction that can't be built" |
| P136 | not checked |  | No time |
| P137 | not checked |  | Needs the full size |
| P138 | not checked |  | Needs the full size |
| P139 | held in part |  | `status` and `doctor`, each sound and under one fault |
| P140 | held in part |  | An unknown setting was an error, and variables overrode files |
| P141 | broke |  | PR9, known, still shows. No package was built |
