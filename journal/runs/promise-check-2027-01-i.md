# A ninth check of the promises, January 2027

An independent review ran the three runs of [the eighth check](promise-check-2027-01-h.md) on new seeds, with a release build of `e5f2bf3e`. Each was made once, side by side, on 32 shared cores at a load average of up to 210.

| seed | sequencers, operators | faults | checks held | broken | spoilt records caught | requests shed |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| 1501 | 7, 5 | `mix,lights_out_old,many_lost,reorgs` | 111 | **1** | 28 of 28 | 0 |
| 1502 | 7, 5 | `overload,wipe_in_turn,operators_wiped,reorgs,all_operators_wiped` | 111 | 0 | 28 of 28 | 0 |
| 1503 | 4, 3 | `slow_flood` | 103 | 0 | 28 of 28 | 2,361 |

## Two failures

**An earlier repeat of seed 1403 broke "after its expiry every answer is final"**: 1 of 148 requests was answered 202. The check was right, and it is [N720](../bugs/N720-pending-after-expiry.md). Seed 1503 didn't meet it, though this build still had the bug.

**Seed 1501 broke "a quote adds up, and is near the fee"**, for 2 of 519 withdrawals. The check was wrong.

| quoted at Keelchain block | quote, units | landed at | fee, units |
| ---: | ---: | ---: | ---: |
| 200 | 7,461 | 213 | 48,711 |
| 218 | 48,122 | 219 | 6,872 |

Both straddle the step in the fee that follows an outage, which is [N150](../bugs/N150-quote-far-from-fee.md). P62 promises the fee of the quote's own moment, and the check asked for more.
It now holds each fee to its own quote or, if it landed in a later Keelchain block, to a recorded quote of that very block. The margin is the same 8,000 units, and a fee with no such quote must still match its own.
Judged again, the same record held for all 519, and its 28 spoilt copies were caught. Nobody else has reviewed the new check yet.
