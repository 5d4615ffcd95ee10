# Clients' requests under faults, checked against every promise (e03e32db)

An independent test recorded what clients sent and were told, on the unchanged release programs, after the round's last fixes. Its clients and its checker share no code with the project.
In those records no coin was lost or paid twice, no operator was repaid twice or for nothing, and no balance or proof was wrong.
Of the 156 rows of [the list](../../docs/reference/promises.md), 86 held, 60 held in the part that was checked, 1 broke and 9 were not checked. Rows C1 to C9 are claims of the changelog and the journal, and one of those broke.

A verdict covers only these runs:

- They shared 22 cores, which were 75% busy on average and over 90% for the first four minutes. The host withheld 10% of the CPU, and up to 40%. Seed 6927 had three cores to itself.
- Our own clients sent about one deposit, two withdrawals and five transfers a second. The peak's load and all cheats are the project's scenarios, judged by its own audit.
- Most open bugs were not tried, so a row that held may still be broken by one.

## Runs

Blocks came every 2 seconds. Throughout, clients deposited, withdrew, cancelled, paid invoices, made locks and changed policies, and the wallet service was killed or lost its power.

| seed | sequencers, operators | faults |
| --- | --- | --- |
| 6921 | 12, 6 | With 30-second turns: sequencers came back on each kind of disk past paused peers, and all lost power as some took their pages. Then two of one group away, five lost or old disks, and reorgs as leaders died |
| 6922 | 4, 15 | Those on duty died together, and then their substitutes. Light operators lost power in bursts of deposits. Fee spikes, and mixed faults in full blocks |
| 6923 | 4, 5 | Members' own Keelchain nodes lagged, stuck and crashed. PostgreSQL crashed, and was restored and emptied. A deep reorg |
| 6924 | 4, 4 | A halt, Keelchain out of reach, every operator gone, and Escapes |
| 6925 | 4, 5 | Damaged, full, lost and old disks. Power cuts in a row, and half-restored indexers |
| 6926 | 4, 5 | An upgrade from 0.3.0, with four nodes late and conversions killed. Then power cuts, a lone operator and mixed faults |
| 6927 | 4, 6 | No fault at first. Then wrong clocks, a rolling restart, a new sequencer and operator, and a leaver |

Seventeen more bridges had shorter experiments. The new ones kill and retry commands, leave operators poor, refound a bridge, skip a month, hide a payment from the service, and try the tools.

| scenario, on seed 6928 | result |
| --- | --- |
| `liars-and-lost-disks`, starved | Passed its audit, but **137 of 1,158 deposits were left to their Refunds**, as in [U7](../bugs/U7-deposits-refunded-unswept.md). Three of 12 sequencers cheated while two more lost their disks, and Quay's median confirmation took 3.9 s. The longest withdrawal took 11 blocks. |
| The same on 5 cores, to trace that | Passed, with every deposit minted and a median confirmation of 119 ms. Beside it, 75e31bc7 did the same at 118 ms. Returning sequencers took pages in the cheats' company, but no cheat spoils a page. |
| `overload` | Passed. Quay refused 18,505 withdrawals for want of lanes, and paid each of the other 31,635 within 7 blocks. |
| `last-watcher` | Passed. A lone watcher that had lost its disk challenged 150 false claims at tenfold fees, with Quay down, and 23 blocks to spare. |
| `every-cheat` | Passed, with 65 nodes. Three sequencers and 39 operators cheated, through 5-block reorgs and tenfold fees. None of 390 false claims was repaid, and the longest of 2,520 withdrawals took 10 blocks. |
| `full-peak-liars-and-thieves` | Passed: the peak's load at full size, with lying leaders, lost disks, reorgs and tenfold fees. All 28,969 deposits that weren't double-spent were minted, with a p99 of 11 blocks, and the longest of 60,023 withdrawals took 7. None of 1,000 false claims was repaid. A sequencer that lost its disk took up to 16 s to be ready. |

## What went wrong in the test

- Too much was started at once, which starved `liars-and-lost-disks`. The rest was then played fewer at a time, and `captured-in-a-storm` was left out.
- A limit of the test's own ended the first run of `full-peak-liars-and-thieves` after 155 blocks, with only four claims open. Its record was cut short and couldn't be audited, so it was played again.
- The checker was mended where [the last record](promise-check-2027-01-s.md) had blamed it, before these runs. It now counts a refused lock's burn, a payout's later try, a power cut's first seconds and a listed 500. P136 leaves out Escapes, and claims from before an upgrade.
  **Nobody else has read those changes.** The unmended checker, run on the same records, fails two more checks: P21 in 6921 and P136 in 6924.

The mended checker caught each of 34 spoilt copies of 6923's record.

## Verdicts

| row | verdict | failed checks | notes |
| --- | --- | --- | --- |
| P1 | held | 0 of 5,088 |  |
| P2 | held | 0 of 3,407 |  |
| P3 | held | 0 of 17,987 |  |
| P4 | held | 0 of 1,806 | Cheating operators were in the scenarios only |
| P5 | held | 0 of 328,410 |  |
| P6 | held |  | In `full-peak-liars-and-thieves` |
| P7 | held in part |  | In three scenarios, with up to 1,000 false claims and 23 blocks to spare. Not `claim-storm` |
| P8 | held |  | Reorgs of 1 to 5 came as the leader was killed, and double-spent deposits. P1 and P2 held through them |
| P9 | held | 0 of 46 |  |
| P10 | held | 0 of 52,780 |  |
| P11 | held | 0 of 30,160 |  |
| P12 | held | 0 of 48,055 |  |
| P13 | held | 0 of 657 |  |
| P14 | held | 0 of 43,364 |  |
| P15 | held | 0 of 66,064 |  |
| P16 | held | 0 of 76,724 |  |
| P17 | held | 0 of 44,242 |  |
| P18 | held | 0 of 3 |  |
| P19 | held in part |  | Three sequencers censored in `every-cheat`, and all work ended. Their turns were not timed |
| P20 | held in part | 0 of 48 | A flood had 16,896 transfers shed, each with its retry, while a reclaim landed and no cancel was shed. No unlock or report was sent in it |
| P21 | held | 0 of 16,574 |  |
| P22 | held in part | 0 of 6 | No node ended unasked, but for sequencers on full disks, and 0.3.0's wallet service after the upgrade. Hostile requests were in the scenarios only |
| P23 | held | 0 of 53,918 |  |
| P24 | held in part | 0 of 3,757 | Only the default fee cap |
| P25 | held | 0 of 838 |  |
| P26 | broke | 0 of 3,054 | These clients saw no failure. But `liars-and-lost-disks`, starved, left 137 deposits to their Refunds, which is the open bug U7. With 5 cores it left none |
| P27 | held | 0 of 171 | Once with every node down |
| P28 | held | 0 of 15,501 |  |
| P29 | held | 0 of 2,480 |  |
| P30 | held in part | 0 of 337 | One lender |
| P31 | held | 0 of 4,556 |  |
| P32 | held | 0 of 5,267 |  |
| P33 | held | 0 of 4,778 |  |
| P34 | held | 0 of 7 |  |
| P35 | held |  | Operators were killed with Payouts out, and reclaims were followed by Voids |
| P36 | held | 0 of 14 | In all seven runs |
| P37 | held |  | In `every-cheat` |
| P38 | held | 0 of 3,181 |  |
| P39 | held | 0 of 49 |  |
| P40 | not checked |  | `captured-in-a-storm` was left out, for want of time |
| P41 | held in part | 0 of 3 | A deep reorg that took a Sweep for good. Not the other rows |
| P42 | held in part |  | An operator joined and another began to leave in 6927, and P1 to P5 held. No key was rotated |
| P43 | held |  | With a power cut at the handover |
| P44 | held | 0 of 40 |  |
| P45 | held in part | 0 of 1 | Five lost or old disks of 12, and two or all of 4. No consent was given |
| P46 | held | 0 of 1 | See C1 |
| P47 | held | 0 of 9 |  |
| P48 | held | 0 of 100 |  |
| P49 | held in part |  | A rolling restart, and a vote of all. Not the two weeks, nor a cancelled vote |
| P50 | held in part | 0 of 1 | Only the alarm at the halt |
| P51 | held | 0 of 18 |  |
| P52 | held | 0 of 15,238 | Operators' archives too. Their proofs were not verified |
| P53 | held | 0 of 52,804 |  |
| P54 | held | 0 of 45,757 |  |
| P55 | held | 0 of 10,925 |  |
| P56 | held | 0 of 2,814 |  |
| P57 | held | 0 of 82,480 | Not across the upgrade, which changes the events |
| P58 | held | 0 of 1 |  |
| P59 | held |  | Indexers were killed, emptied and half restored, and P52 to P57 held afterwards |
| P60 | held in part |  | No fork or invalid block |
| P61 | held | 0 of 8,352 |  |
| P62 | held | 0 of 19,419 |  |
| P63 | held | 0 of 151,219 |  |
| P64 | held in part | 0 of 1 | Bodies were not checked against the schema |
| P65 | held in part |  | The Rust client met stale readers in the scenarios. Not TypeScript, nor the web app |
| P66 | held in part | 0 of 79 | 68 commands were killed before or just after their result, and retried. Equal commands ran four at once. A deposit and a withdrawal timed out. `withdraw` exits with 0 once its Payout is 1 deep, which is not yet `paid`. Not `resume()` |
| P67 | held in part |  | Words restored wallets, which got their refunds |
| P68 | held in part | 0 of 1 | There was always one genesis, and a repeated ceremony paid once. The guides were not followed |
| P69 | held | 0 of 2 | A renewal took 60 s |
| P70 | held | 0 of 1 |  |
| P71 | held | 0 of 3 | Through a kill and power cuts. Not in the middle of a reorg |
| P72 | held | 0 of 35,133 |  |
| P73 | held | 0 of 963 |  |
| P74 | held | 0 of 18,428 |  |
| P75 | held | 0 of 4,713 | With operators of 100 coins too: see C8 |
| P76 | held in part | 0 of 2 | In that flood a deposit took 8 blocks, and the budget lifted. Only transfers flooded |
| P77 | held | 0 of 15 |  |
| P78 | not checked |  | No proxy was put between members |
| P79 | held | 0 of 7,518 |  |
| P80 | held in part | 0 of 3 | Every node restarted 33 days later. Not an account with a policy or an open crossing |
| P81 | not checked |  | No peer gave a false piece |
| P82 | held | 0 of 2,072 | Through a rotation of its hot key too |
| P83 | held | 0 of 2,998 |  |
| P84 | held | 0 of 1 |  |
| P85 | held | 0 of 403 |  |
| P86 | held | 0 of 2 |  |
| P87 | held in part | 0 of 1 | From 0.3.0 under load, with every balance compared. Not from earlier releases |
| P88 | held | 0 of 1 |  |
| P89 | held in part | 0 of 2 | With a rescuer, a paid withdrawal and an open one. No policy, shortfall or fork |
| P90 | held | 0 of 1 |  |
| P91 | held in part |  | 39 of 40 operators and 3 sequencers cheated in `every-cheat`. Nine sequencers and an operator can rob the vault, as the README says |
| P92 | held |  | In `last-watcher` |
| P93 | held in part |  | `full-peak-liars-and-thieves` had that load and size, on 65 processes. Not 1,000 |
| P94 | held in part |  | These clients were written for 0.3.0, and needed only changes that the changelog lists |
| P95 | held in part |  | Every role's folder, an index and a service's database of 0.3.0. Not a client's storage |
| P96 | held | 0 of 3,508 |  |
| P97 | held | 0 of 1,048 |  |
| P98 | held | 0 of 2 |  |
| P99 | held in part | 0 of 2 | The tokens, and its refusal to listen elsewhere without TLS. It was not served over TLS |
| P100 | held in part | 0 of 2 | Two copies. Not a change of members, nor a hot key |
| P101 | held | 0 of 27,210 |  |
| P102 | held in part | 0 of 1 | A bad last row, and overlapping files. Not 100,000 rows |
| P103 | held | 0 of 2 |  |
| P104 | held in part | 0 of 1 | A statement ended at the balance |
| P105 | held in part | 0 of 2 | Repeats, and a reused key. Not `Unavailable`, nor `pay_all` |
| P106 | held | 0 of 4,719 |  |
| P107 | held in part | 0 of 1 | With no terminal and no `--yes`, nothing was paid. Fees were not compared |
| P108 | held in part | 0 of 4 | A payment was bumped, cancelled and dropped. No reorg came between |
| P109 | held | 0 of 1 |  |
| P110 | held in part | 0 of 1 | Keyed payments, through kills. Not the errors |
| P111 | held in part | 0 of 1 | The service's feed, behind an indexer that left a payment out. Not `history.payments` |
| P112 | held | 0 of 9,273 | These clients follow it. The hashing of headers and of the trie follows the TypeScript client, since no page gives that |
| P113 | held | 0 of 89 |  |
| P114 | held | 0 of 1 |  |
| P115 | held in part | 0 of 2 | The owners' nonces, and a late policy. Its runs were not used up |
| P116 | held in part | 0 of 1 | The same list twice, and a refund. No address had been forgotten |
| P117 | held in part | 0 of 2 | Both signatures, and `Retry-After`. Not the longest pause |
| P118 | held in part | 0 of 1 | The heads. No node was filled |
| P119 | not checked |  | No Sweep was a week late |
| P120 | held | 0 of 665 |  |
| P121 | not checked |  | No browser was used |
| P122 | held | 0 of 2 |  |
| P123 | held in part | 0 of 1 | An operator's twin didn't start |
| P124 | held | 0 of 4 |  |
| P125 | held in part |  | See `last-watcher`. The bounty was not read |
| P126 | held in part | 0 of 4 | SQLite and PostgreSQL were rebuilt, and restored from copies. Not SQLite's live backup |
| P127 | held in part |  | The remedies for `advance_lost` and for damaged files |
| P128 | held in part | 0 of 1 | The rules load, and nodes serve each metric that they name. None was fired |
| P129 | held in part | 0 of 1 | Every node printed one root. No running node was converted, and no final state damaged |
| P130 | held in part | 0 of 1 | 18 conversions were killed at random, perhaps before they wrote, and run again. No node was started on a half-converted folder |
| P131 | held in part |  | Requests settled, cursors worked and lots moved after the upgrade |
| P132 | not checked |  | Quay never forked |
| P133 | held in part | 0 of 1 | `move` was killed twice. Not `--abandon` |
| P134 | held in part | 0 of 5 | `operator send` and `lender send`. Not `operator withdraw` |
| P135 | held | 0 of 5 |  |
| P136 | held in part | 0 of 127 | From the Claim to the Take. Ceilings on fees were not checked |
| P137 | not checked |  | The suggested machines were not used |
| P138 | not checked |  | Needs 32 idle cores |
| P139 | held in part | 0 of 2 | `status` and `doctor`. `audit` gave no verdict on a record that was cut short |
| P140 | held in part | 0 of 1 | An unknown setting, and variables |
| P141 | not checked |  | Nothing was packaged |
| P142 | held | 0 of 1 |  |
| P143 | held in part |  | Every `refunded` was a Refund. No deposit was stolen |
| P144 | held | 0 of 2 |  |
| P145 | held in part | 0 of 3 | A halt, and a held payout |
| P146 | held | 0 of 1 |  |
| P147 | held | 0 of 1 |  |
| P148 | held in part | 0 of 1,047 | Rivals, wrong amounts, late payments and closings. Not the proofs |
| P149 | held in part | 0 of 24,946 | Judged by the sequencers' published lists, and not by the plans |
| P150 | held | 0 of 3 |  |
| P151 | held | 0 of 1 |  |
| P152 | held in part | 0 of 2 | A held payout, with two copies and a power cut. Not the owners' paying, nor a reclaim |
| P153 | held in part | 0 of 1 | Addresses. Not the other accounts |
| P154 | held in part | 0 of 1,506 | Through halts. No sequencer cheated |
| P155 | held in part | 0 of 742 | No hot key sent one |
| P156 | held in part | 0 of 2 | Both ways, through kills of both sides, a halt and a reorg. Neither side cheated |
| C1 | held | 0 of 1 | One operator that is left alone becomes full, and trusts Quay's newest blocks |
| C2 | held | 0 of 1,395 | With the sequencers up, a deposit takes its key path, whichever operators are away or retired |
| C3 | held | 0 of 2 | An idle Quay makes a block every 15 s, and a request gets one at once |
| C4 | broke | 3 of 6 | A quiet bridge makes about one Payout a block. It made 1.6 to 1.8 in three runs of six: [NP1](../bugs/NP1-no-deadline-takes-its-own-payout.md) |
| C5 | held | 0 of 53 | Stakes take at most half of an operator's fees, and what is charged is what is repaid |
| C6 | held in part | 0 of 6 | A restarted sequencer fetches missed blocks by the page. With two peers paused and 100 blocks missed, it was ready in 2.4 to 4.4 s on each kind of disk, and Quay then went on by its vote. An empty disk took no pages. No peer sent a false page |
| C7 | held | 0 of 4 | Attesters are spread. Of 15 operators, 0, 5 and 10 were on duty. When they died together, and then their substitutes, just three more became full each time, and all trusted new blocks within a block |
| C8 | held |  | Coins are kept for a deadline. Four operators of 100 coins were given 74 deadlines and met each within 6 blocks, while 42 were refused and 16 with no deadline raced them |
| C9 | held in part | 0 of 3 | Light operators' logs outlast kills and power cuts in bursts of 120 deposits. Whether a block then filled several parts was not measured |
