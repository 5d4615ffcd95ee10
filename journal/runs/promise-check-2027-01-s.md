# Clients' requests under faults, checked against every promise (f0d63063)

An independent test recorded what clients sent and were told, on the unchanged release programs, after the round's last fixes. Its clients and its checker share no code with the project.
In those records no coin was lost or paid twice, no operator was repaid twice or for nothing, and no balance or proof was wrong.
Of the 156 rows of [the list](../../docs/reference/promises.md), 70 held, 53 held in the part that was checked, 3 broke and 30 were not checked. Rows C1 to C5 are the changelog's claims.

A verdict covers only these runs:

- **The machine was starved.** The runs shared 11 cores with each other and with other work, and the host withheld 35% of the CPU on average, and up to 51%. The cores were saturated for most of each run. So the rows about time say little, whether they held or broke. None was run again.
- The peak's load was not run. Most open bugs were not tried, so a row that held may still be broken by one.
- The cheats are the project's own scenarios, judged by its own audit.

## Runs

Blocks came every 2 seconds. Throughout, clients deposited, withdrew, cancelled, paid invoices, made locks and changed policies, and the wallet service was killed or lost its power.

| seed | sequencers, operators | faults |
| --- | --- | --- |
| 6911 | 12, 9 | With 30-second turns and full lots: two sequencers of one group away, blips, five lost or old disks, reorgs as leaders died, and a rolling restart |
| 6912 | 4, 6 | Damaged, full, lost and old disks. A lone operator on an old disk. Power cuts in a row, and half-restored indexers |
| 6913 | 4, 6 | Members' own Keelchain nodes lagged, stuck and crashed. PostgreSQL crashed, and was restored and emptied. A deep reorg, fee spikes and long pauses |
| 6914 | 4, 5 | A halt, Keelchain out of reach, every operator gone, and Escapes |
| 6915 | 4, 6 | An upgrade from 0.3.0 with four nodes late. Then a lone operator, mixed faults, a power cut with old disks, and reorgs as leaders died |
| 6917 | 4, 7 | The full operators died again and again. Wrong clocks, a new sequencer and operator, a lone operator and a leaver |

Fifteen shorter experiments each had a bridge of their own. They showed the fixes of [MX1](../bugs/MX1-retired-seats-block-the-deposit-keys.md) and [MX2](../bugs/MX2-no-checkpoint-on-an-idle-bridge.md) on real processes. The one for [MX3](../bugs/MX3-strikes-for-awaiting-an-attestation.md) never reached its case, so that fix has only its unit test.

| scenario, on seed 6916 | result |
| --- | --- |
| `liars-and-reorgs` | Passed. Three of 10 sequencers cheated in every way, and the longest of 822 withdrawals took 11 blocks. |
| `last-watcher` | Passed. A lone watcher that had lost its disk challenged 150 false claims at tenfold fees, with Quay down, and 23 blocks to spare. |
| `captured-in-a-storm` | Passed. All 12 sequencers sealed 300 false claims, and two honest operators vetoed them with 35 blocks to spare. |
| `every-cheat` | Passed, at full size, with 65 nodes. Three sequencers and 39 operators cheated, through 5-block reorgs and tenfold fees. None of 390 false claims was repaid, and the longest of 2,486 withdrawals took 10 blocks. |

## What went wrong in the test

- Four bridges, 6911's among them, could not be opened at first: the founders' first deposit never reached their account. Blocks came every 0.7 s during the set-up, and in the one that was looked at Quay was 97 blocks behind, so the deposit probably timed out ([U7](../bugs/U7-deposits-refunded-unswept.md)). `ferry wallet deposit` exited with 0 all the same. The set-up then got 2-second blocks, and those four were founded again. For want of time 6911 lost three episodes.
- In 6915 a race in the test ended its faults of the wallet service at the upgrade.
- The counts below are as the checker gave them. Where a failed check is the checker's own fault, the note says so.

The checker was tried on spoilt copies of [an earlier record](independent-test-redesigns.md), and not of these.

## Verdicts

| row | verdict | failed checks | notes |
| --- | --- | --- | --- |
| P1 | held | 0 of 5,450 |  |
| P2 | held | 0 of 3,793 |  |
| P3 | held | 7 of 22,322 | Nothing was lost or paid twice, and none was late under the row's conditions. The failed checks are of withdrawals that were late with no quorum. For six, the checker counted blocks in which every node was off. The seventh took 14 blocks, around a handover and a power cut |
| P4 | held | 0 of 2,380 | Cheating operators were in the scenarios only |
| P5 | held | 0 of 307,121 |  |
| P6 | not checked |  | Needs the peak's load |
| P7 | held in part |  | In `every-cheat` and `last-watcher`, with hundreds of false claims and not a storm |
| P8 | held |  | Reorgs of 1 to 5 came as the leader was killed, and double-spent deposits. P1 and P2 held through them |
| P9 | held | 0 of 45 |  |
| P10 | held | 0 of 52,951 |  |
| P11 | held | 0 of 35,664 |  |
| P12 | held | 0 of 62,004 |  |
| P13 | held | 5 of 667 | The checker's fault: five refused tries of the wallet service were later paid under the same key, once each |
| P14 | held | 0 of 56,214 |  |
| P15 | held | 0 of 85,699 |  |
| P16 | held | 0 of 81,119 |  |
| P17 | held | 0 of 38,962 |  |
| P18 | held | 0 of 3 |  |
| P19 | held in part |  | Three sequencers censored in `liars-and-reorgs`, and all work ended. Their turns were not timed |
| P20 | held in part | 0 of 45 | A flood had 3,402 transfers shed, each with its retry, and two cancels were not. No reclaim or report was sent in it |
| P21 | held | 2 of 23,353 | The checker's fault: it forgot that a refused lock burns as an accepted one does. Each of the two runs had one, which accounts for its 100 units exactly |
| P22 | held in part | 1 of 5 | No node ended unasked. The failed check is two indexers' rightful `webhook_failing`, in an experiment that had no receiver |
| P23 | held | 0 of 61,312 |  |
| P24 | held in part | 0 of 4,194 | Only the default fee cap |
| P25 | held | 0 of 1,083 |  |
| P26 | held | 0 of 3,316 |  |
| P27 | held in part | 0 of 218 | Nodes were up during most refunds |
| P28 | held | 0 of 18,244 |  |
| P29 | held | 0 of 2,018 |  |
| P30 | held in part | 0 of 427 | One lender |
| P31 | held | 0 of 5,636 |  |
| P32 | held | 0 of 6,124 |  |
| P33 | held | 0 of 6,002 |  |
| P34 | held | 0 of 6 |  |
| P35 | held |  | Operators were killed with Payouts out, and reclaims were followed by Voids |
| P36 | broke | 6 of 12 | On saturated cores, withdrawals took 2 blocks at the median in five runs. In 6911 they took 1, but deposits took 8. Both checks passed in the earlier test |
| P37 | held |  | In `every-cheat` |
| P38 | held | 0 of 3,652 |  |
| P39 | held | 0 of 42 |  |
| P40 | held in part |  | See `captured-in-a-storm` |
| P41 | held in part | 0 of 3 | A deep reorg that took a Sweep for good. Not the other rows |
| P42 | held | 0 of 3 |  |
| P43 | held |  | With a power cut at the handover |
| P44 | held in part | 1 of 49 | Keys restored every node, and no stop took 8 s. One run's only SIGTERM took 2.3 s, on saturated cores |
| P45 | held in part | 0 of 1 | Five lost or old disks of 12, and two or all of 4 |
| P46 | held | 0 of 1 | See P201 |
| P47 | held | 0 of 10 |  |
| P48 | held | 0 of 85 |  |
| P49 | held in part |  | A rolling restart, and a vote of all. Not the two weeks, nor a cancelled vote |
| P50 | held in part | 0 of 1 | Only the alarm at the halt |
| P51 | held | 0 of 49 |  |
| P52 | held | 0 of 12,153 | Operators' archives too. Their proofs were not verified |
| P53 | held | 0 of 49,251 |  |
| P54 | held | 0 of 52,142 |  |
| P55 | held | 0 of 8,632 |  |
| P56 | held | 0 of 2,412 |  |
| P57 | held | 0 of 111,984 | Not across the upgrade, which changes the events |
| P58 | held | 0 of 1 |  |
| P59 | held |  | Indexers were killed, emptied and half restored, and P52 to P57 held afterwards |
| P60 | held in part | 0 of 3 | No fork or invalid block |
| P61 | held | 0 of 10,535 |  |
| P62 | broke | 8 of 15,501 | Five quotes were up to about 46,000 units from the fee, as the tariff or the going rate stepped. Earlier checks saw the same. Three said that operators weren't signing when no fault was injected, but deposits had then gone unswept for 12 blocks on saturated cores |
| P63 | held | 0 of 166,359 |  |
| P64 | held in part | 1 of 2 | The failed check is a 500 `internal` while PostgreSQL was down, which the reference lists. Bodies were not checked against the schema |
| P65 | held in part |  | The Rust client met stale readers in `liars-and-reorgs`. Not TypeScript, nor the web app |
| P66 | held in part | 0 of 1 | Commands were killed, and run again. Not `resume()` |
| P67 | held in part |  | Words restored wallets, which got their refunds |
| P68 | held in part | 0 of 1 | There was always one genesis, and a repeated ceremony paid once. The guides were not followed |
| P69 | not checked |  | No node had a certificate |
| P70 | not checked |  | No devnet was run |
| P71 | not checked |  | Keelchain's miner was not killed |
| P72 | held | 0 of 45,004 |  |
| P73 | held | 0 of 1,540 |  |
| P74 | held | 0 of 14,640 |  |
| P75 | held | 0 of 5,335 |  |
| P76 | held in part | 0 of 2 | In that flood a deposit took 8 blocks, and there was no budget afterwards |
| P77 | held in part | 1 of 19 | A watcher that was 4 blocks behind raised no alarm, which [is known](promise-check-2027-01-r.md#the-check-of-p77-that-was-narrowed) of 2-second blocks |
| P78 | not checked |  | No proxy was put between members |
| P79 | held | 0 of 9,999 |  |
| P80 | not checked |  | Time was not advanced |
| P81 | not checked |  | No peer gave a false piece |
| P82 | held in part | 0 of 2,406 | The service's key was not rotated |
| P83 | held | 0 of 3,003 |  |
| P84 | held in part |  | A service's addresses, and addresses that a stranger opened, were minted |
| P85 | held | 0 of 448 |  |
| P86 | held in part | 0 of 1 | Statements. Not proofs of reserves |
| P87 | held in part | 0 of 1 | From 0.3.0 under load, with every balance compared. Not from earlier releases |
| P88 | held | 0 of 1 |  |
| P89 | not checked |  | Nothing was refounded |
| P90 | not checked |  | No operator was poor |
| P91 | held in part |  | 39 of 40 operators and 3 sequencers cheated in `every-cheat`. Nine sequencers and an operator can rob the vault, as the README says |
| P92 | held |  | In `every-cheat` and `last-watcher` |
| P93 | not checked |  | Needs the peak's load |
| P94 | held in part |  | These clients were written for 0.3.0, and needed only changes that the changelog lists |
| P95 | held in part |  | Every role's folder, an index and a service's database of 0.3.0. Not a client's storage |
| P96 | held | 0 of 4,606 |  |
| P97 | held | 0 of 1,328 |  |
| P98 | not checked |  | No hot key was replaced under a service |
| P99 | held in part | 0 of 1 | The tokens. Not TLS |
| P100 | held in part | 0 of 2 | Two copies. Not a change of members, nor a hot key |
| P101 | held | 0 of 40,200 |  |
| P102 | held in part | 0 of 1 | A bad last row, and overlapping files. Not 100,000 rows |
| P103 | held in part | 0 of 1 | A second and an empty database. Not a live backup |
| P104 | held in part | 0 of 1 | A statement ended at the balance |
| P105 | not checked |  | The Python client was not used |
| P106 | held | 0 of 6,216 |  |
| P107 | held in part | 0 of 1 | With no terminal and no `--yes`, nothing was paid. Fees were not compared |
| P108 | not checked |  | No payment was bumped |
| P109 | not checked |  | No outside signer was used |
| P110 | not checked |  | The TypeScript client was not used |
| P111 | not checked |  | No indexer lied |
| P112 | held | 0 of 11,801 | These clients follow it. The hashing of headers and of the trie follows the TypeScript client, since no page gives that |
| P113 | held | 0 of 112 |  |
| P114 | held | 0 of 1 |  |
| P115 | not checked |  | No hot key was stolen |
| P116 | not checked |  | `wallet addresses` was not run |
| P117 | not checked |  | No secret was changed |
| P118 | held in part | 0 of 1 | The heads. No node was filled |
| P119 | not checked |  | No Sweep was a week late |
| P120 | held | 0 of 617 |  |
| P121 | not checked |  | No browser was used |
| P122 | not checked |  | `age` was not run |
| P123 | held in part | 0 of 1 | An operator's twin didn't start |
| P124 | not checked |  | No member with a spare node had its first one stuck |
| P125 | held in part |  | See `last-watcher`. The bounty was not read |
| P126 | held in part | 0 of 4 | SQLite and PostgreSQL were rebuilt, and restored from copies. Not SQLite's live backup |
| P127 | held in part |  | The remedies for `advance_lost` and for damaged files |
| P128 | not checked |  | Prometheus was not run |
| P129 | held in part | 0 of 1 | Every node printed one root. The command was not repeated |
| P130 | not checked |  | No conversion was killed |
| P131 | held in part |  | Requests settled, cursors worked and lots moved after the upgrade |
| P132 | not checked |  | Quay never forked |
| P133 | not checked |  | Nothing was refounded |
| P134 | held in part | 0 of 1 | `operator send` |
| P135 | held | 0 of 5 |  |
| P136 | held in part | 3 of 165 | Judged from the Claim to the Take. The failed checks are an Escape, and two claims under 0.3.0. An operator with coins to spare may now hold credit back for a larger lot, for up to a day. Ceilings on fees were not checked |
| P137 | not checked |  | The suggested machines were not used |
| P138 | not checked |  | Needs 32 idle cores |
| P139 | held in part | 0 of 1 | `status` |
| P140 | held in part | 0 of 1 | An unknown setting, and variables |
| P141 | not checked |  | Nothing was packaged |
| P142 | held | 0 of 1 |  |
| P143 | held in part |  | Every `refunded` was a Refund. No deposit was stolen |
| P144 | held | 0 of 2 |  |
| P145 | held in part | 0 of 3 | A halt, and a held payout |
| P146 | held | 0 of 1 |  |
| P147 | held | 0 of 1 |  |
| P148 | held in part | 0 of 1,468 | Rivals, wrong amounts, late payments and closings. Not the proofs |
| P149 | broke | 7 of 26,876 | Members that had kept up for 4 s were still listed at these moments, on saturated cores. This was not traced. It goes by the published lists, and not by the plans |
| P150 | held | 0 of 3 |  |
| P151 | held | 0 of 1 |  |
| P152 | held in part | 0 of 2 | A held payout, with two copies and a power cut. Not the owners' paying, nor a reclaim |
| P153 | held in part | 0 of 1 | Addresses. Not the other accounts |
| P154 | held in part | 0 of 2,327 | Through halts. No sequencer cheated |
| P155 | held in part | 0 of 1,069 | No hot key sent one |
| P156 | held in part | 2 of 2 | The maker was killed before it paid, so one swap ended with the lock's return, where the check wanted a swap. That return also upset the second check's sum. Each side ended whole, less under 0.001 coin of fees. Neither cheated |
| C1 | held | 0 of 4 | One operator that is left alone becomes full, and is repaid. This includes [MX2](../bugs/MX2-no-checkpoint-on-an-idle-bridge.md)'s case |
| C2 | held | 0 of 1,045 | With the sequencers up, a deposit takes its key path, whichever operators are away. This includes [MX1](../bugs/MX1-retired-seats-block-the-deposit-keys.md)'s case |
| C3 | held | 0 of 2 | An idle Quay makes a block every 15 s, and a request gets one at once |
| C4 | broke | 4 of 5 | A quiet bridge makes about one Payout a block. It made 1.9 to 2.4 in the four runs whose cores were saturated |
| C5 | held | 0 of 45 | Stakes take at most half of an operator's fees, and what is charged is what is repaid |
