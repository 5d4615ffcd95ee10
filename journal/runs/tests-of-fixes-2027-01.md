# Independent tests of the fixes after a9c05e2b

Three independent tests had about half an hour each, on real processes. The cures of what they found have not been attacked.

| how far | fixes |
| --- | --- |
| Attacked, and held | LD4, LD5, TA4, N422, U39, PR9, OT10, U6, EX14, R4 |
| Attacked, and broke | U4 and U26 (TJ1 to TJ7), TH8 (TJ8), TH2 (TJ9), BC1 (TK1), TF4 (TK2), TC7 (TL1) |
| Only the first case was rerun | LD1, BC8, OT13, OT14, PR4, PR6, PR10, TH1, TH3 to TH7, TH11, TI1, TI2, TI4 |
| Only read | R13, U7, U17, U28, N1100, TF3, N1200, K11, N878, N591, N136, TF2, PR7, PR8, PR11, U19 |
| Not reached | N176, K42, N1201, N1700, N1701, TG1, TH9, TH10, TI3, and the pages |

A second reader found no refutation of TD1's argument. One reading of [the repair of shares](../share-repair.md) found no way for fewer cheats to sign. That was no cryptographic review.

## The fixes after 71af2dfb

Three more independent tests had about half an hour each, at 774a2cf1 or 3f310cfb. They found 17 bugs, and eight of those came from the fixes.

| how far | fixes |
| --- | --- |
| Attacked, and held | TI5, N1600, TN1, TN2, TN6, TN11, TN13, TN14, N2601, R13, U28, U34, TK1, N2300, TN12, TI6, TI7, N2200, N2201, and lightly U23, U15 and Q8 |
| Attacked, and broke | U27 (TP1, TP3 to TP7; that cure is undone), TJ3 (TP2), TN3 (TP8), N284 (TQ1), H1 (TQ2), TK2 (TQ3, and a lag of 3), N422 (TR1), TO1 (TR2), U38 (TR3), TO2 (TR4), N750 (TR5), N2204 (TR6) |
| Only the first case was rerun | TN4, TN5, TN7 to TN10, TO3 |
| Only read | N68, M6, H2, U40, N2202, N2301, N2302, N2400 |
| Not reached | N2401, N2203's stakes, LD4's new draw of helpers |

TR1 refuted the argument that the rest of N422 can't be fixed. A third reader found no refutation of TD1's.

## The fixes after 3f310cfb

Two more read those for 25 minutes, and ran 1a486c68 for about 10. They found four bugs, which have since been fixed.

| how far | fixes |
| --- | --- |
| Attacked, and held | TP1, N2100, N2104, TQ1, TQ2, N284, N2403, N2500, N2501, TR3, N2205, and K60's catching up. Over 500 restarts of all sequencers were never held back falsely |
| Attacked, and broke | TR1 (TS1), TP2 (TT2), N878 and TQ3 (TT3), and `sendAgain` (TT1) |
| Only the first case was rerun | TP8, N2404, TM1, TR2, TR4 to TR6 |
| Only read | N2101, N2402, and TI7's index |

## The fixes after f72f98c4

Three more independent tests found 15 bugs. Two of the tests ran 40797c81, and the third 8e0ef2b0. Seven came from the fixes: TX1, TX4, TX8, TY2, TY5, TY6 and TZ1. So did a part of TX2, and one of TY1's two ways.
The cures of what they found have not been attacked.

| how far | fixes |
| --- | --- |
| Attacked, and held | N2503, for four roles and in 297 starts on a damaged log. TS1, in both of its ways, though TY4 refuted the argument for what it leaves |
| Attacked, and broke | TV6 (TX1), TV4 (TX2), TW2 (TX3, TX7), TT2 (TX4), TT1 (TX5, TX6), TV2 (TX8), TW4 (TY1, TY5), TW5 (TY2, TY3, TY6), N2801 (TZ1) |
| Only the first case was rerun | TV1, TV3, TV5, TW1, TW3 |
| Only read | TV7, N2900, N2901 |
| Only read, by a third test | TT3, N2701, and the partial cure of N2102 |
| Attacked by it, and held | N2802, U28's late donations and stored formats, and N2800 under load, though it forced no split view |

The scripts that first showed TV1 to TV6 and TW1 to TW5 all passed at 40797c81.
All four sequencers were killed together 34 times, and were never held back falsely. Those runs had deposits, payouts, claims, migrations, a replacement, reorgs, strangers' stamped payments and an upgrade.

## The fixes of those finds

One more independent test had about 20 minutes, at 459a22a6 and c2455c87.

| how far | fixes |
| --- | --- |
| Attacked, and held | TX2, TX3, TX4, TX7, TU1, TY1, N2950 |
| Attacked, and broke | TX6 ([UA1](../bugs/UA1-a-repeat-silences-the-warning.md)) |
| Only the first case was rerun | TX1, TX5, TY2, TY3, TZ1 |
| Only read | TX8 |
| Not reached | UA1's own fix, which that test proposed, and `accept`'s refusal of a replaced funding |

## Leads

Those without a link have no test or file of their own yet. One that became a bug and was fixed has left this list.

- After N422's hold-back, a refounding charged nobody for a withdrawal that was paid after the images. The operator lost its 2 coins. It was seen once. A test now shows it: [N2850](../bugs/N2850-a-lost-withdrawal-is-charged-to-nobody.md).
- OT14's fix misses a Take that paid an address outside its operator's wallet, but [no release makes one](../resuming-after-a-reorg.md#what-is-left). A Refund that was given up is still shown as its deposit's end. By reading that is so, and stays: it takes a reorg of 6, and the archive is certified and only grows. `refund` goes by Keelchain, so it finds the deposit again.
- U17's reserve may not pay for a rotation to a larger policy. That is so, and harmless: [U17](../bugs/U17-a-replaced-key-takes-refunds.md) says why.
- A refounding did not mint a deposit whose lots the other side had later migrated. A test now shows it: [N750](../bugs/N750-refounding-forgets-the-archive.md).
- A fee's Refund that can't pay the deed's rate is dropped in silence. By reading that is so, and it is not mended. It leaves a coin that is worth less than its fee, and a lower rate on the settled deed returns it.
- A power cut that loses a claim's approval, but keeps the vetoer's watched height, may be another way to TQ1.
- Nobody has tried a refounding through an overpaid stake tree, or the web app on a refounded bridge.
- In one of four reruns of TR1's case with a Take, no sequencer answered after the restore. Its logs were not kept. A later test got the same symptom by restoring over a disk that was still mounted, so it was probably that script's fault.
- By reading, a link that is cut during K60's two readings can end in a snapshot, and so in quarantine.
- In one run among poor operators, nine withdrawals with deadlines took 19 to 30 blocks. Nobody checked whether an operator could afford them.
- With 4 sequencers, one replaced and another stopped, no withdrawal was paid and no alarm rose. It may be K68's limit on the old seal.

These come from the tests of f72f98c4 and of the fixes after it. By reading:

- `is_key_paid` stays false when another copy of the wallet was quicker, so TW2's check is skipped.
- A webhook's `skip`, or a replay after the payee's id, passes over the payer's copy. TV6 may also remain for a lender's copy.
- An id `007` that b1c5baa3 paid is paid again if it is repeated as `7`.
- `operator send` keeps its note of what it has paid in `data_dir`, so after a lost disk it pays again.
- When N2801 replaces a sealer of a plan that isn't wholly rescued, its other rounds begin again under the same names. A late call could use up the new nonces, and get an honest signer accused.
- No command puts a later state into a deed that is already funded.

Seen, and not traced:

- Once, a payout to the wallet service's own account showed only its fee in the feed.
- Once, `drain` ran beside the running node of an operator that was gone. It sent 2.5 of 198 coins and exited 0, saying to drain again.
- Once, the wallet service exited when it was started while all of Quay was off.
- Once, every node of b1c5baa3 had raised `unknown_rules`, but one folder lacked the final state.
- In three starved runs, a restarted sequencer's `history_lost` cleared by itself.
- Once, a sequencer that came back from a cut accused 20 sound operators.
- In TZ1's case, the sequencer whose replica had stopped showed no alarm for 45 s. TZ1's fix doesn't change that.
- Once, a leader that was cut off from Keelchain kept its whole 30 s turn. Quay's view stood still for 15 test blocks, and withdrawals were refused.
