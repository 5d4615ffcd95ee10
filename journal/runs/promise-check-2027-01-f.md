# A sixth check of the promises, January 2027

An independent review brought [the outside checker](promise-check-2027-01.md) up to rules 3 from the documents, and ran it on new seeds. The machine's 32 cores were shared, at a load average of 70 to 210.

**Of 71 rows, 49 held, 8 broke and 14 were not checked. Five new promises held. No user lost a coin, and no balance, outcome or history was wrong.**
One bug was new, and is fixed: [N470](../bugs/N470-lost-log-skips-the-search.md). It cost operators 0.645 coin of stakes.

| seed | commit | bridge | episodes | checks that failed |
| --- | --- | --- | --- | --- |
| 1201 | `753a75ec` | 7 sequencers | mix, blackouts, half_restored, lights_out_old, reorgs, wipe_then_dark, full_disks, damage, lights_out, mix | none |
| 1202 | the same | 12, with 30 s turns | mix, lights_out_old, many_lost, reorgs, damage, lights_out, full_disks, blackouts, mix | P62, P63 |
| 1203 | the same | 7, with 100 ms turns | lights_out_old, many_lost, indexers, operators_gone, clocks, wipe_then_dark, mix, halt, damage, half_restored | P9, P62 |
| 1204 | the same | 4, with the veto at 2 | mix, wipe_then_dark, keelchain_gone, lasting_gap, damage twice, full_disks, dear_blocks, lights_out_old, blackouts | P9, P26, P62 |
| 1205 | the same | 7 | new_members, mix, escape, wipe_in_turn, long_pause, wrong_start | P62 |
| 1206 | `3c4af03d` | 7 | mix, lights_out_old, many_lost, reorgs | P62 |

`many_lost` is new. Most sequencers come back on copies or empty disks while every holder of the newest blocks is down. Then the holders return, and the owners follow the runbook. It took 1 consent of 7 and 3 of 12.
These experiments held too: `all_disks_lost`, `all_disks_old` with the holders up and down, `deep_reorg`, `two_lost_of_four`, `stale_source`, `index_gap` and `odds_and_ends`.
The six records were spoilt in 25 ways each, and the checker caught all.

## Verdicts

| verdict | rows |
| --- | --- |
| Held | P1 to P5, P8, P10 to P18, P21 to P25, P27 to P31, P33, P34, P39, P43, P45, P48, P51 to P53, P55 to P59, P61, P64, P71 |
| Held in the part that was checked | P36 (deposits and withdrawals), P41 (a deep reorg), P42 (a join), P54 (the HTTP cursor), P60 (a relay that is cut off), P66 (`send` and `withdraw`), P68 (the founding) |
| **Broke** | P9, P26, P38, P40, P44, P47, P62, P63 |
| Not checked | P6, P7, P19, P20, P32, P35, P37, P46, P49, P50, P65, P67, P69, P70 |

| new promise | verdict | from, without seed 1204 |
| --- | --- | --- |
| A request that is called expired is in no block, ever | held | 8,137 answers |
| After its expiry every answer to a request is final | held | 5,274 answers |
| An unused nonce is never called spent | held | 3,947 undetermined answers, 12,084 decoded rows, and 409 requests held back |
| No confirmed block is dropped without consent, and no consent drops one that was shown | held | three episodes and two experiments |
| Successive polls of the history add up to the balance | held | 14,954 polls |
| Distant links, older scripts, no fee estimate, twins, gaps in streams, and the wallets' six | not checked | |

No signature, certificate or Merkle path was checked, and no member cheated. Only one advance rose at its mint, and it was right; no `adjustment` webhook was seen.

## What broke, and why

| rows | what | cause |
| --- | --- | --- |
| P9, P26, P38, P40, P47 | In seed 1204 two operators with damaged logs distrusted Quay. That is k, so 14 honest claims were cancelled, and 653 deposits were refunded until one lost its disk. | [N470](../bugs/N470-lost-log-skips-the-search.md). An experiment with a control showed it again. The fix has its test on real processes, but the seed was not run again. |
| P9, P44 | In seed 1203 an operator on an old backup stayed in quarantine. | What [N32](../bugs/N32-old-backup-stays-in-quarantine.md) leaves, and the limits state: since that backup, all five operators had lost their disks at once, and the sequencers in turn. Nobody consented. |
| P62 | 29 of 11,096 fees were over 8,000 units from the quote just before. | Outside seed 1204, all 23 landed in a later block, across [N150](../bugs/N150-quote-far-from-fee.md)'s step. Of seed 1204's six, three were looked at: one was that step, and two crossed a tenfold rise of the fee rate. One fee there was far from a quote of its own block, in which the rate fell back. The check asks more than the row, and was left as it is. |
| P63 | Sequencers without their originals raised no `history_lost` in 40 s. | The alarm waits until a quorum less one of peers has answered, which the guide didn't say. It does now, and the check asks for the alarm from then. They never voted meanwhile. |

## The checker's own mistakes

- It counted a released lot twice in seed 1203, as 1.9 coins against P1 and P39. The overview's `credit` now includes such a lot until its Take is buried, and this one was 4 deep. Corrected, the sums are exact.
- In seed 1205 it measured 21 short-lived requests by the wall clock, while block time was an hour ahead.
- Two experiments had no receiver for webhooks, so `webhook_failing` was rightly raised. They held once they had one.

## Where the documents were not enough

The encodings and the rule for a request's fate worked at the first try. But nothing gives the JSON of a `proof`: that a row is at `values[i].value` was a guess.
And a `fee_returned` adjustment names no deposit, so a reader can tie it to one only by account and block.

## Again, after the last change to the programs

The same checker was run unchanged at 50b96072, by one of the code's authors: seed 1207, with `mix,lights_out_old,many_lost,reorgs`. 107 checks held, and every spoilt record was caught.
P62 broke, in 6 of 381 quotes. Each of the six landed in a later Keelchain block than its quote, across [N150](../bugs/N150-quote-far-from-fee.md)'s step, and every quote was near the fee of its own block.
N470's experiment, which broke before its fix, now holds, as does its control.
