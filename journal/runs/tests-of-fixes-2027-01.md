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

Two more read those for 25 minutes, and ran 1a486c68 for about 10. They found four bugs, all open.

| how far | fixes |
| --- | --- |
| Attacked, and held | TP1, N2100, N2104, TQ1, TQ2, N284, N2403, N2500, N2501, TR3, N2205, and K60's catching up. Over 500 restarts of all sequencers were never held back falsely |
| Attacked, and broke | TR1 (TS1), TP2 (TT2), N878 and TQ3 (TT3), and `sendAgain` (TT1) |
| Only the first case was rerun | TP8, N2404, TM1, TR2, TR4 to TR6 |
| Only read | N2101, N2402, and TI7's index |

## Leads

Those without a link have no test or file of their own yet.

- After N422's hold-back, a refounding charged nobody for a withdrawal that was paid after the images. The operator lost its 2 coins. It was seen once. A test now shows it: [N2850](../bugs/N2850-a-lost-withdrawal-is-charged-to-nobody.md).
- By reading, `OldBlocks::open` deletes sound old blocks after a lost checkpoint: [N2200](../bugs/N2200-a-lost-checkpoint-deletes-old-blocks.md).
- Once, a sequencer that was rebuilt from a checkpoint with an empty log didn't resume Quay: [N2201](../bugs/N2201-a-checkpoint-alone-resumes-nothing.md).
- By reading, a refounding gives a lender the fee that is owed back to a depositor, and may strand an operator's unswept fee for a migration: [N2202](../bugs/N2202-a-refounding-gives-a-lender-the-saved-fee.md), [N2203](../bugs/N2203-a-refounding-strands-operators-coins.md).
- OT14's fix misses a Take that paid an address outside its operator's wallet, but [no release makes one](../resuming-after-a-reorg.md#what-is-left). A Refund that was given up is still shown as its deposit's end. By reading that is so, and stays: it takes a reorg of 6, and the archive is certified and only grows. `refund` goes by Keelchain, so it finds the deposit again.
- A returned stake (OT13) can't be signed again at a higher fee, and `move` skips unsigned stakes in silence: [N2203](../bugs/N2203-a-refounding-strands-operators-coins.md).
- With no whole indexer, a feed can't see a gap in which its account was used, emptied and deleted: [N2101](../bugs/N2101-a-deleted-account-in-a-gap.md).
- U17's reserve may not pay for a rotation to a larger policy. That is so, and harmless: [U17](../bugs/U17-a-replaced-key-takes-refunds.md) says why.
- The last operator's `leave`, and `ceremony state` on a new bridge's killed sequencer, are refused with misleading words: [N2204](../bugs/N2204-two-misleading-refusals.md).
- After a fork, a `send --id` that only the lost side made still exited 0: [TW2](../bugs/TW2-a-lost-id-is-called-paid.md).
- A refounding did not mint a deposit whose lots the other side had later migrated. A test now shows it: [N750](../bugs/N750-refounding-forgets-the-archive.md).
- A `top-up` that is stuck in the mempool has no bump, and a fee's Refund that can't pay the deed's rate is dropped in silence. By reading both are so, and neither is mended. The first waits until fees fall. The second leaves a coin that is worth less than its fee, and a lower rate on the settled deed returns it.
- A power cut that loses a claim's approval, but keeps the vetoer's watched height, may be another way to TQ1.
- A second `refund` exited 1 while the first waited at a higher fee: [N2901](../bugs/N2901-a-second-refund-fails.md).
- Nobody has tried a refounding through an overpaid stake tree, the web app on a refounded bridge, or restarts around a replacement.
- In one of four reruns of TR1's case with a Take, no sequencer answered after the restore. Its logs were not kept. A later test got the same symptom by restoring over a disk that was still mounted, so it was probably that script's fault.
- By reading, a link that is cut during K60's two readings can end in a snapshot, and so in quarantine.
- In one run among poor operators, nine withdrawals with deadlines took 19 to 30 blocks. Nobody checked whether an operator could afford them.
- With 4 sequencers, one replaced and another stopped, no withdrawal was paid and no alarm rose. It may be K68's limit on the old seal.
- `status` advises `bump` for a keyed payment that lacks a coin, and `bump` refuses: [N2900](../bugs/N2900-status-advises-a-bump-that-refuses.md).
