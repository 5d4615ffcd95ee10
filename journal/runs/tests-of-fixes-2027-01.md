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

## Leads

Those without a link have no test or file of their own yet.

- After N422's hold-back, a refounding charged nobody for a withdrawal that was paid after the images. The operator lost its 2 coins. It was seen once. See [N422](../bugs/N422-images-of-disks-drop-blocks.md).
- By reading, `OldBlocks::open` deletes sound old blocks after a lost checkpoint: [N2200](../bugs/N2200-a-lost-checkpoint-deletes-old-blocks.md).
- Once, a sequencer that was rebuilt from a checkpoint with an empty log didn't resume Quay: [N2201](../bugs/N2201-a-checkpoint-alone-resumes-nothing.md).
- By reading, a refounding gives a lender the fee that is owed back to a depositor, and may strand an operator's unswept fee for a migration: [N2202](../bugs/N2202-a-refounding-gives-a-lender-the-saved-fee.md), [N2203](../bugs/N2203-a-refounding-strands-operators-coins.md).
- OT14's fix misses a Take that paid an address outside its operator's wallet, but [no release makes one](../resuming-after-a-reorg.md#what-is-left). A Refund that was given up is still shown as its deposit's end. By reading that is so, and stays: it takes a reorg of 6, and the archive is certified and only grows. `refund` goes by Keelchain, so it finds the deposit again.
- A returned stake (OT13) can't be signed again at a higher fee, and `move` skips unsigned stakes in silence: [N2203](../bugs/N2203-a-refounding-strands-operators-coins.md).
- With no whole indexer, a feed can't see a gap in which its account was used, emptied and deleted: [N2101](../bugs/N2101-a-deleted-account-in-a-gap.md).
- U17's reserve may not pay for a rotation to a larger policy. That is so, and harmless: [U17](../bugs/U17-a-replaced-key-takes-refunds.md) says why.
- The last operator's `leave`, and `ceremony state` on a new bridge's killed sequencer, are refused with misleading words: [N2204](../bugs/N2204-two-misleading-refusals.md).
