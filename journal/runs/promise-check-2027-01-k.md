# An eleventh check of the promises, January 2027

An independent review recorded what clients sent and got back while nodes failed under load, and judged it by [all 90 promises](../../docs/reference/promises.md).

**No coin was lost, and no balance, proof or history was wrong. Seven promises about time broke, as did P32 in one scenario. Three others hold only with a qualification.**

**The repeat after the last fixes is incomplete.** It began late on `e57be100`, and was stopped after four minutes. Six short experiments finished, and no run under load was judged.
So every verdict rests on `d5af2fae`, unless it is marked ✓, which means that it held on `e57be100` too. Later commits, among them a change to operators' books, were not checked.

Part of the check was then repeated on `cd3b6aa4`, which has every fix, with P48 made strict again. **Nothing broke**, and all 24 spoilt copies of each loaded run were caught. That clears none of the failures below.

| seed | faults | checks held |
| --- | --- | ---: |
| 2001, 2002 | Like those of 1721 and 1722 | 108, 106 |
| 2003 | Like 1723's | 102 |
| 2008 | The upgrade from `bb0feab3`, like 1788 | 105 |
| 2016 | The refounding, with no load | 4 |

## Evidence

Keelchain had 2-second blocks. The 32 cores were shared, at a load average of 100 to 580, so a missed deadline may be the machine's doing. None was shown to be.

| seed | sequencers, operators | faults under load | broke |
| --- | --- | --- | --- |
| 1702, 1727 | 4, 3 | Members' own Keelchain nodes lag, stick and lose their disks; reorgs | |
| 1721 | 7, 5 | Mixed faults, power cuts, five sequencers' disks lost at once, reorgs, stepped clocks | |
| 1722 | 4, 4 | Every sequencer, operator and indexer wiped; power cuts, reorgs | P3, P12 |
| 1723 | 7, 3 | A join, a replacement, mixed faults, Keelchain out of reach | P26, P48 |
| 1724 | 4, 3 | No operator for 87 blocks, with Escapes | |
| 1725 | 4, 3 | Damaged and full disks, and a long halt | |
| 1729 | 12, 3 | None | P36 |
| 1766 | 4, 4 | The veto at 2, tenfold fees, power cuts, long pauses | |
| 1788 | 7, 4 | The upgrade from `bb0feab3` with work open, then mixed faults and power cuts | P3, P16, P26, P59 |
| 1830 | 4, 3 | That upgrade alone | |

Each record was then spoilt in up to 24 ways. All were caught but two of seed 1702's, which are below. *Experiments* are short runs on a new bridge, each aimed at a few rows.
*Scenarios* are the project's own, judged by its audit and, in `scenarios/check`, its second checker: 64 of 72 passed. Only they have cheating members.

## Broken

| row | what happened |
| --- | --- |
| P3, the 2 hours | In 1722, one withdrawal of 1,278 took 14 blocks, across reorgs of 3 and 5 that left a block standing. **That breaks the promise**, like [N841](../bugs/N841-a-slow-offer-misses-the-block-that-stands.md). In 1788, 13 of 1,825 were late after power cuts. `carried-payouts`, `fast-blocks`, `handovers-and-crashes`, `away-past-history` and `thin-operators` had late ones too |
| P16 | In 1788, at a load of about 400, no block came for 45 s after every node was killed, and two answers took 31 and 34 s. Not traced |
| P26 | In 1723 no new deposit was swept for a minute after the replacement, while sequencers missed heartbeats, and 27 were refunded. In 1788, 280 were, around the power cuts. Neither was traced |
| P35 | `carried-payouts` paid 25 withdrawals late, at a load of 476. Not traced |
| P36 | At a load of 445 the median withdrawal took 4 blocks, and the median advance 2. Deposits took 7. In 1766 and 1830 the median withdrawal took 1 |
| P46 | `away-past-history` failed twice, the first time with 889 withdrawals late or unpaid. Operators that were cut off or wiped came back in 1722 |
| P90 | `thin-operators` left 394 affordable withdrawals late, with Quay quick: [N878](../bugs/N878-late-batches-take-the-coins.md). Partial Payouts themselves have only the project's own tests |

| qualified | what happened |
| --- | --- |
| P12 | Nothing landed twice. But a relay that was cut off rejected repeats of 3 landed requests for want of a balance. They named no `min_height` |
| P48 | The books added up, but called a refunded migration fee "paid in". The cure came after `e57be100`. The console's token held ✓ |
| P59 | A relay that gains its index by default at the upgrade declares its gap, but by design raises no alarm. Other gaps were declared and mended |

## Held

| rows | evidence |
| --- | --- |
| P1, P2, the rest of P3, P4, P5, P8 to P11, P13, P14, P17, P21 to P25, P27 to P31, P33, P38, P39, P44, P51 to P58, P61, P63, P64, P71 to P74, P79, P83, P85 | The runs under load |
| P15 | The same, with the certificate and path of each balance and outcome verified. The documents lack those bytes, which were taken from the TypeScript client |
| P18, P45 ✓ | 1721 |
| P34 | 1724, with 6 escape transactions, and `check/bank-run` |
| P43 | 1723, and the `replaced-` scenarios |
| P47 | 1725 |
| P77 | 1702 and 1727. On `e57be100` only the alarm and the common chain were seen |
| P62 | 18 fees in 1724 and 1788 were far from their quotes. Those that were read straddle the step after an outage. The promise is of the quote's own moment |
| P87 | 1788 and 1830 lost nothing. On `e57be100` only the sequencers' common root was seen. After the upgrade a sequencer served none of 691 earlier outcomes, and indexers no proof of an earlier transfer |
| P20 | An experiment had 87,282 requests shed, and none of 594 reclaims. The retry times rest on the second checker, over 84,362 refusals |
| P32, P75 | The first refusal came at 284 batches and cost nothing. One operator then paid all 16,207 in 3 blocks. **But `replaced-among-liars` broke P32**, refusing with idle lanes: [N879](../bugs/N879-no-room-after-a-reorg-of-moves.md) |
| P49 ✓, P50 ✓ | A rolling vote, a halt at one height, a power cut, and a file and a call of another version |
| P65 ✓ | 13 kinds of lie to the TypeScript client, and corrupt answers to `ferry wallet`. The web app has only the project's own tests |
| P66 ✓, P82 ✓, P86 ✓, P84 | 1,020 payments through hundreds of kills, with power cuts and a rotation; altered documents; 50 watch-only addresses |
| P67, P69 ✓, P70, P80, P81 ✓ | An experiment each. None looked for a node that leaks a key |
| P88 ✓ | With and without a restart. The experiment passed before the fix of N840 too, so it says nothing of that fix |
| P89 | A refounding with the seal and three open crossings. On `e57be100` its set-up failed, before any refounding: a sequencer rejected transfers from a just-funded account, which named no `min_height`. Forks and lost seals have only the project's own tests |

| held in part | checked | left to the project's own tests |
| --- | --- | --- |
| P40 | No honest claim was vetoed in 1766 | A captured Quay: `captured-quay` and `captured-in-a-storm` passed |
| P41 ✓ | A deep reorg | The other trust rows |
| P42 | A join and its migrations | Leaving and rotating: the three `operators-change-` scenarios passed |
| P60 | Floors and `quay_stalled` | Forks and invalid blocks |
| P68 ✓ | One genesis, paid once | The guides |
| P76 | The budget was set, and lifted | The shares. In five tries the experiment never judged them soundly |
| P78 | TLS on the link, and crossings through corrupted bytes | Forged and replayed calls |

| only the project's own scenarios | which passed |
| --- | --- |
| P6 | `full-peak-spoilers`, `full-peak-liars-and-thieves`. `peak` was not part of this check |
| P7 | The latter, `hostile-floor-and-pins`, `poisson-squeeze`. Nor was `claim-storm` |
| P19 | `long-turns-censors-no-watcher`, `every-cheat` |
| P37 | `bribed-miners`, `bribes-false-seals-and-a-halt`. A second seed of the first was stopped unfinished after 600 s |

## The checkers' own mistakes

[A later review](../bugs/U43-an-outside-check-was-eased.md) read these changes. It counts P12, P20, P48 and P59 as broken.

| row | mistake | then |
| --- | --- | --- |
| P1 | It took a Redeem out of the vault before it was buried | 1788 was judged again, and held |
| P15 | It verified 11 answers of `bb0feab3` by the new trie's paths | Mended before 1830 |
| P64, P87 | It flagged old nodes' refusals of new requests, and missed roots that were printed a step earlier | Mended before 1830 |
| P9 | It waited for P59's gap to close in 1788, and ended 1702 before a dust deposit's Refund was buried | Mended for later runs |
| P26 | It ignored the condition that fewer than k operators be away | 1766 was judged again, and held |
| P74 | It compared 38 sums with the page's `height`, though they included later rows | Each was the true balance at a later block |
| P20 | It looked for the wrong words in a refusal, and then took a full queue's for shedding | Those 17,547 answers to openings had no `Retry-After` |
| P39 | It missed a spoilt copy of 1702 with an unburied, unearned Take. The other miss needed a restart, and that run had none | Made stricter |

The first tries of the veto and of the upgrade ended early: the veto's first deposit was not minted on a starved machine, and the driver twice misread `ferryd upgrade`.
Two of the eight failed scenarios were [the second checker's mistakes](../changed-tests.md), and their records now pass.
