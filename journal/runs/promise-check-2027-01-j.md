# A tenth check of the promises, January 2027

An independent review recorded what clients sent and got back while nodes failed under load, and checked that against each promise. It used a release build of `ff8393ea`, which lacks the later reviews' fixes.
Each run was made once, on 32 shared cores at a load average of about 130 at first, with 2-second Keelchain blocks. **Two promises broke. No coin was lost, and no balance or history was wrong.**

| seeds | sequencers, operators | faults | checks held | broken |
| --- | --- | --- | --- | --- |
| 1601, 1611, 1621 | 7, 5 | `mix,lights_out_old,many_lost,reorgs` | 113, 126, 128 | 0 |
| 1602, 1612, 1622 | 7, 5 | `overload,wipe_in_turn,operators_wiped,reorgs,all_operators_wiped` | 110, 121, 120 | **1**, in 1602 |
| 1603, 1613, 1623 | 4, 3 | `slow_flood` | 100, 113, 110 | 0 |
| 1604 | 7, 5 | Indexers killed, restored and wiped; 13 power cuts of every node; every sequencer wiped in turn | 123 | 0 |
| 1605 | 4, 4 | Damaged files, half-restored indexers and full disks | 120 | 0 |

Seeds from 1604 on add 40 wallets' streams, and 1604, 1611 and 1621 add policies and cancels. The second and third series were run to try those checks, and don't clear 1602's failure.
Each record was then spoilt in 28 to 34 ways, and all were caught.

## Failures

**Four withdrawals of 763 took 13 blocks** in 1602, against a promise of 12. That is [N841](../bugs/N841-a-slow-offer-misses-the-block-that-stands.md).

**Operators that restart during a deep reorg accuse Quay falsely, and stop paying** ([N840](../bugs/N840-a-restart-in-a-deep-reorg.md)). A reorg of 7 took a buried Sweep and Payout, with 4 sequencers and 2 operators up, and no load.

| while the alarm was up | Quay | operators |
| --- | --- | --- |
| No restart | Went on in 8 blocks, and settled nothing twice | Went on |
| A power cut of every node | Went on, and settled nothing twice | Both raised `quay_untrusted`, and the next withdrawal timed out |
| The operators were stopped cleanly and started, 30 s in | The same | Both raised it, and paid again once their owners consented |

The documents warned only of an operator that was down during the reorg. By reading: an operator forgives a transaction's new height only if it remembers losing the block, and a restart forgets that.

## Verdicts

| promises | verdict, over all runs |
| --- | --- |
| P3, the 2 hours | **Broken** for 4 of 5,096 |
| P3, the rest | Held: 6,633 withdrawals were each paid or returned, once |
| P41 | Stopping held. **Going on unaided broke** after a restart |
| P63 | Held under load. **Broken** by N840's false accusation |
| P1, P2, P4, P5, P8 to P17, P21 to P31, P33, P35, P38, P39, P44, P46 to P48, P51 to P58, P61, P62, P64; expiries, nonces, history's changes, rations and lanes | Held. P15's certificates and paths were not verified |
| A wallet's stream | Held over 3,905 resumptions, 2,554 of them at another node. Of 20,776 payments none came twice or out of order, and the 99 that didn't come lay in a `gap` that was told. All 2,755 endings came. No `head` took 20 s without a fault. Closing coins matched, but there were only 9 |
| Policies | Held: none of 847 payments by an old key, a lone owner or to a wrong payee landed, and 173 hot keys kept to their limits |
| Cancels | Held: 227 returned in their own block, and none was paid |
| P36, P45, P59, P60, P68 | Held in part: the medians; two lost disks of four; mended gaps; floors; one genesis |
| P20 | **Not exercised.** Nothing was shed: the flood that seed 1503 shed from is under what a sequencer now takes for a light load (by reading) |
| P6, P7, P18, P19, P32, P34, P37, P40, P42, P43, P49, P50, P65 to P67, P69 to P71 | Not checked |
| Keelchain's network and lag; forgery between members; full nodes; thin links; false pieces of snapshots; packed history's proofs; deleted accounts; addresses after a rotation or opened by others; refounding; the wallet service; an idle wallet's calls | Not checked |

## Changes to the checker

Nobody else has read them yet.

- A withdrawal that its owner cancelled within 12 blocks isn't held to the 2 hours.
- The experiment in which a bridge stays stopped now reorgs past the founding, since it recovers from a reorg of 8.
- Until seed 1621 a listener began to hop only once its first stream broke, so 1612 and 1613 resumed none.
- The checker crashed on a spoilt copy of 1623, whose false Refund had a timeout past the chain's end. That was mended, and the same record was judged again.
