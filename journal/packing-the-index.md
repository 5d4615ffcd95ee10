# Packing the index

**All but the newest 4,096 entries move into compressed packs of 256, and neighbouring proofs share a certificate.** Lists, cursors and webhooks are as before.

## The problem

A stress test found 5.2 kB a crossing at the real pace of the peak, where [denser blocks](history.md) had given 2. So we weighed each table with SQLite's `dbstat`, beside 12 sequencers with 2.5 crossings and 3.3 transfers a second.
Quay then makes 2.5 blocks for each crossing. Nearly half of the growth was the index's copy of those blocks, which is dropped at each of its checkpoints. The rest lasts:

| bytes a crossing | before | packed |
| --- | ---: | ---: |
| Entries | 899 | 530 |
| Both copies of the terms | 1,000 | 312 |
| Proofs | 912 | 370 |
| The archive, unchanged | 400 | 367 |
| **In all** | **3,211** | **1,579** |
| Crossings measured | 328 | 1,817 |

Each is one run on a shared machine. Sizes don't depend on the build's profile.

Three more changes were then measured together: 64 headers to a certificate in place of 32, no stored root for a few outcomes, and zstd's level 9. They gave **1,461** over 1,153 crossings,
but Quay made only 2.0 blocks a crossing in that run, which is part of the gain. At 300 times real time, 36,141 crossings took **1,010** each.

## Options

| | why, or why not |
| --- | --- |
| Forget old crossings | Only indexers have them. |
| Pack each block as it comes | A block has two or three entries at the real pace. |
| A later entry stores only what changed | An entry must follow from its own block, so that gaps can be filled in any order. |
| One copy of the terms | A changed key would hide entries with no error. |
| **Pack in the background** | Writing a block stays as it was, and an old index needs no step to convert it. |

## How it works

Terms lead to a pack, by 32 bits, and the pack is searched for the term itself. So a Payout's thousand withdrawals need four rows and not a thousand.
Anyone can make two such keys collide, so a page ends short, with a cursor, after 32 packs in vain.

Packs are numbered in order, and wait at a gap that may still be filled. What comes later than its pack, such as a Challenge, stays a row. A reader looks at rows first and packs second, so it misses nothing that moves meanwhile.

Each pack lists its positions apart from its body. A damaged body's entries are fetched again as damaged rows are, and the scrub then packs them again.

A certificate is about 600 bytes, and a header without its parent about 105. So a transfer is proven by the certificate of a block up to 63 later, in the same epoch, through `ancestors`, which clients already follow.

## What it costs

- A page may unpack a few packs for each item. We didn't time that.
- One flipped bit costs 256 entries until they are fetched again, or the proofs of 256 blocks, where it cost one.
- An old transfer's proof has up to 63 more headers.
- An old SQLite file reuses the pages that packing frees, and shrinks only by `VACUUM`. PostgreSQL's sizes were not measured.

## Wrong guesses

- **That entries were most of it.** Terms and certificates each took as much.
- **That packing couldn't keep up** at 300 times real time. It was still working through the genesis' 400,000 opening balances. With cores of its own it gained on them, and the whole relay took half a core.
