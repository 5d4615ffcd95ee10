# A thirteenth check of the promises, January 2027

An independent review recorded what clients sent and got back while nodes failed under load, and judged it by [all 90 promises](../../docs/reference/promises.md). Each run was played once, on a new seed, but for `thin-operators`, which kept its seed after a fix.
The commits were **A**, `ce519b2e`; **B**, `bc360ca7`, which changes splits, the lanes' room and migrations; and **C**, `653c0391`, which has the last fixes. Later commits were not checked.

**No coin was lost, and no balance, proof or history was wrong. Two kinds of answer were wrong: N940, which C fixes, and N941, which is open. Several promises about time broke.** A pass here clears no earlier failure.

## Runs under load

The 32 cores were shared, at a load average of 10 to 440. Each run had about 3,500 requests and 100 kinds of check. Cells give the seed, and the rows that broke or are qualified.

| sequencers, operators | faults | A | B | C |
| --- | --- | --- | --- | --- |
| 7, 4 | The upgrade from `bb0feab3`, mixed faults, and 11 kills or power cuts of every node | 2310 | 2330 | 2350 |
| 4, 3 | No operator for 87 blocks, with Escapes | 2311 | 2331 | 2351: P48 |
| 4, 4 | The veto at 2, tenfold fees, old disks, long pauses | 2312 | 2332: P72 | 2352 |
| 7, 5 | Mixed faults, power cuts, three disks lost at once, stepped clocks, reorgs as leaders die | 2313 | 2333: P3 | 2353: P3 |
| 4, 4 | Every sequencer and an indexer wiped, power cuts, no operator | 2314 | 2334 | 2354: P9 |
| 7, 3 | A join, a replacement, Keelchain out of reach | 2315 | 2335 | 2355 |
| 4, 3 | Damaged, full and half-restored disks | 2316 | 2336 | 2356 |
| 4, 3 | A halt of 110 s, steps in fees, mixed faults | 2317 | 2337 | 2357 |
| 4, 3 | Members' Keelchain nodes lag, stick and lose their disks; reorgs | 2318 | 2338: P3 | 2358: P29 |
| 12, 3 | None | 2319 | 2339 | 2359 |
| 4, 3 | An indexer misses blocks that no sequencer keeps | | 2340 | |
| 7, 4 | Power cuts, a join and a replacement, **all on one core** | 2320: P16, P26, P33 | | |

*Experiments* are short runs on a new bridge, each aimed at a few rows.

## Scenarios

Only these have cheating members. Both of the project's checkers judged them.

| commit | passed | failed |
| --- | --- | --- |
| A | `peak-one-honest` (seed 2403), `peak-halt-and-thieves` (2404), `long-turns-censors-no-watcher` (2420), `captured-in-a-storm` (2425) | `away-past-history` (2426), and all three of `beyond/` (2400 to 2402) |
| B | `operators-change-among-thieves` (2431), `carried-payouts` (2433), `overload` (2434), `rolls-and-false-claims` (2435), `bribes-false-seals-and-a-halt` (2436), `peak-lost-disks` (2440), `starved-readers` (2445, on 8 cores) | `thin-operators` (2430), `replaced-among-liars` (2432), `peak-veto-and-amnesia` (2441) |
| C | | `thin-operators` (2430) |

In `beyond/`, `sequencers-wiped` and `many-disks-lost` leave Quay waiting for its owners, as they should, and the checkers count that as a failure. We stopped a run of `peak-lost-disks` on A unjudged, to free memory.
`peak-veto-and-amnesia` broke no promise, but its slowest withdrawal took 17 blocks against a limit of 12, at a load average of up to 440. That was not traced. The other six `peak-` scenarios were not played.

## Broken

| row | commit | what happened |
| --- | --- | --- |
| P48 | C | [N941](../bugs/N941-change-taken-for-a-withdrawal.md): two operators' books took change for a withdrawal, and were out by 144,765 and 65,600 units. The books held in every other run, as did the console's token |
| P72 | B, not C | [N940](../bugs/N940-a-snapshot-has-no-time.md). A sequencer that had just installed a snapshot rejected an expired request for its hot key's limit, which is no final answer. A state that was read from rows had no date until its next block. An experiment then got 17 such answers from B, and none from C |
| P3, the 2 hours | A, B, C | 67 withdrawals in 2333, 2338 and 2353 were late across reorgs that left no block standing, and `small-every-cheat` failed as [K17](../bugs/K17-no-block-survives.md) says. In `replaced-among-liars` 28 were late by up to 2 blocks, while Quay stalled for up to 9.8 s. That was not traced |
| P90 | B, C | `thin-operators` had 277 withdrawals late with no excuse on B, and 93 on C, after the changes for [N878](../bugs/N878-late-batches-take-the-coins.md). The second checker counts 292 and 103 |
| P46 | A | `away-past-history` had 457 late, like [N895](../bugs/N895-replaying-a-flood.md). In an experiment with no flood, operators came back and paid |
| P16, P26 | A | Only in 2320: see below. They held in every other run |

| qualified | commit | what happened |
| --- | --- | --- |
| P9 | C | In 2354 every operator lost its disk at once. All work ended, but nobody could vouch, so they stayed at one lot a day. As the runbook says, that needs their owners' consent |
| P29 | C | In 2358 two advanced deposits were swept again after reorgs, and their `advanced` had grown by 125 units once they were minted. The changelog gives a depositor that difference, but OpenAPI calls the field final |
| P33 | A | In 2320 a withdrawal's block was made just as the power failed. The client heard of it 205 s later, after its 18 blocks had passed. They count from the block, not from the answer. It was paid |
| P86 | A, B, C | 54 of 58 kinds of alteration were refused. A statement still verifies with another `number` or `payout` in an entry, another `is_whole`, or a `from_ms` for which it is still true. `verify` prints that keys and references are the owner's word, but the promise doesn't say so |

## Held

| rows | commit | evidence |
| --- | --- | --- |
| P1, P2, the rest of P3, P4, P5, P8 to P15, P17, P18, P21, P23 to P25, P28 to P31, P34, P36, P38, P39, P43, P44, P47, P51 to P59, P61, P63, P71, P73, P74, P77, P79, P83, P85, P87 | A, B, C | The runs under load. Only B had a gap that could not be mended. P15's certificates and paths were verified by bytes taken from the TypeScript client, since the documents still lack them |
| P62 | A, B, C | The same, and on A and B the experiment below |
| P32, P75 | A, B | The first refusal came after about 57,600 withdrawals, and cost nothing. One operator paid them all in 6 blocks |
| P66, P82 | A, B, C | 1,020 payments on each commit, through kills, power cuts and a rotation |
| P49, P50, P88 | A, B, C | Experiments |
| P27, P45, P69, P80 | A, B | Experiments |
| P37 | B | 200 false claims went unchallenged in `bribes-false-seals-and-a-halt`, and took nothing |
| P20 | B | The second checker, over 249,511 shed requests in `starved-readers` |
| P7, P19 | A | Scenarios: 2,000 false claims at tenfold fees in `peak-halt-and-thieves`, and the censors of `long-turns-censors-no-watcher` |
| P40 | A, B | The runs with the veto, and on A `captured-in-a-storm` |
| P35, P42 | B | `carried-payouts`, and `operators-change-among-thieves` |

| held in part | commit | checked | not checked |
| --- | --- | --- | --- |
| P6 | A | The peak's deposits with 10 operators | 40 operators |
| P22 | A, B, C | No crash, panic or 500 under bad requests | Floods |
| P41 | A, B, C | A deep reorg | The other trust rows |
| P60 | A, B, C | Floors, and `quay_stalled` | Forks and invalid blocks |
| P64 | A, B, C | Statuses, codes, and mistyped and foreign accounts | Bodies against their schemas |
| P65 | A, B, C | `ferry wallet`, through a proxy that flips bits | The TypeScript client and the web app |
| P67 | A, B | Restoring, refunding, reclaiming, and encrypted words | Leaks by nodes |
| P68, P70 | A, B | One genesis, paid once, and a kept devnet | The guides, and starting afresh over an old devnet |
| P76 | B | Crossings kept their limits through the flood of `starved-readers` | Each share. Our own flood was too weak to set the budget |
| P78 | B | Signing calls were in TLS, and altered answers counted only as failed calls | Replays. Each sequencer also opened one short plain connection to the operator, which we didn't decode |
| P81 | A, B, C | A relay synced rightly through that proxy | Pieces forged with care |
| P84 | A, B, C | Addresses that a stranger opened | `ferry wallet addresses` |
| P89 | A, B, C | A refounding with the seal, a policy and two open withdrawals | Forks, shortfalls and lost seals |

## The open questions

**N900's fix holds.** A relay with no room, and an operator and a sequencer with no seat, each answered 503 `behind` on 31 paths. While they started, every answer was a 503 or right. No run saw a bare 404 from these commits.

**P62 holds.** One client quoted, withdrew and quoted again, 2,165 times, while fees stepped. 89 fees differed from their quotes, and each time Quay had executed something in between.
The going rate moves with sequencers' `report_fee_rate` requests, so it can step within one Keelchain height, as in the twelfth check. In 2320 three fees were 41,250 units over the quotes on both sides of them. That is the price of an Escape, and Quay took in Keelchain blocks between each of those calls.

**P16 and P26 can be broken at will, by starving the nodes.** The eleventh check's records are gone, so this explains them only by likeness. On one shared core, the first block came 23 to 46 s after every sequencer restarted. Elsewhere it took 2 to 5 s.
Sequencers logged nothing for most of that time, and caught up within 3 s of their first line. Opening a key takes a second of CPU, by scrypt, and up to 13 nodes did so at once. That is probably the largest part.
Quay ran for at most 32 s of the 72 s in which any refunded deposit could have been swept, and its sequencers were missing heartbeats then. The checker had counted a node as up from its launch.

## The checker's own mistakes

The outside checker was brought up to date again from the documents, and nobody else has read those changes. It caught every spoilt record, 25 or 26 a run, but two. One needed a restart, and 2319 had none. In 2359 the other changed the amount of a transfer to its own sender, which moves no balance.

| row | mistake | then |
| --- | --- | --- |
| P74 | It read a proof's ancestors in the wrong order, in two trial runs (2300, 2301) | Mended before 2310 |
| P1, P39 | It counted a released lot twice, though the overview's `credit` includes it. It took a Redeem out of the vault before its burial | 2310, 2312 and 2313 were judged again, and held. It gained a check of unburied Takes |
| P26 | It ignored the condition that too few be away to veto | 2312 was judged again, and held |
| P57 | It objected that an event from before the upgrade gains `expiry_s: 0` when it is resent | It now allows that alone |
| P15, P74 | In 2358 it credited those 125 units at the advance, and so flagged 11 reads from before the mint | Each differs by exactly 125. Not mended |
| P5, P9, P32, P65, P81 | Four experiments read with no floor, expected no quarantine, raced for a nonce, or had a proxy that passed nothing on | Mended, and played on new seeds |
