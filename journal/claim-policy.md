# Which lot to claim, and when

## The problem

An operator's credit comes back only as whole lots. Claiming at every chance wastes block space, since a claim takes about
1,400 vbytes whatever the lot holds. Waiting for a full lot leaves coins idle, and an operator with little capital then
stops paying. And 40 operators who follow one rule will all reach for one lot.

Figures are *measured* in one thread, with 40 operators against the real state machine and mempool:

    cargo run --release -p operator --example policies

The rows without a rule were made by taking it out by hand. "Vbytes" counts all that operators send but Payouts.

## Small lots

With a graph for each deposit, most lots are tiny. Here 1,240 coins are paid out, 31 a block, against 1,000 lots with a
long tail (the largest holds 60). Nobody earns enough for a full lot.

| a lot must be worth this many times its fees | must use an eighth of the credit | claims | vbytes each | lost to another operator | coins left idle |
| --- | --- | --- | --- | --- | --- |
| 1,000 | no | 412 | 1,997 | 905 | 368 |
| 1,000 | yes | 133 | 1,399 | 38 | 728 |
| 10,000 | no | 134 | 1,509 | 179 | 722 |
| **10,000** | **yes** | **125** | **1,344** | **38** | **736** |
| 100,000 | yes | 4 | 1,959 | 0 | 1,159 |

Claiming crumbs halves the idle credit and takes five times the bytes. 10,000 is also where a claim pays for itself: a
withdrawal's fee included 100 millionths ([now 185](next-block.md#fees)). I expected that threshold to do the work, but below it the other rule does.
Without it an operator nibbles, and each nibble locks all its receipts for 7 blocks. It is dropped when the operator is
short of coins, since then any coins back are worth having.

The idle credit is no fault of the policy: the lots that are worth claiming hold only half of what was paid out. It
waits for later payouts to add up to a full lot.

## Large lots and thin capital

Here 620 coins go out in each of 150 blocks, and each operator has 1,200. No withdrawal waited more than 2 blocks.

| lots | claims | most owed at once | left idle |
| --- | --- | --- | --- |
| all of 500 | 166 | 39,372 | 10,009 |
| 500, and others from 150 up | 242 | 31,649 | 4,707 |

With one size, each operator ends with half a lot that it can't claim. A mix of sizes frees a fifth of the capital, so
pooled Sweeps should not be rounded to full lots.

## Not colliding

A lot's seed is fixed when the lot is made, so neighbouring lots share branches. Among lots within a sixteenth of the best
value, with all lots full:

| order | vbytes a claim | lost to another operator |
| --- | --- | --- |
| the oldest first, for everyone | 1,796 | 26 |
| each operator's own random order | 1,829 | 0 |
| **each starts on its own runs of 16 seeds** | **1,661** | **21** |

I expected runs to end collisions as well. They don't here, because 220 lots make only 14 runs for 40 operators. A
collision costs one free request and a tenth of a second, so I kept the order that saves bytes.

## Paying for the Release

A Release can pay its fee out of its receipts, or from a wallet coin for 101 vbytes more (*derived*). Fat receipts looked
better, but what they hold never comes back without a funded Merge, and the fee is fixed blocks before anyone knows what it
must be. Receipts are dust, and each Release takes one small coin, which covers 400 times the normal rate.

The lot is reserved before the branches are mined. That costs one block of 44, and never mines a branch for a lot that
someone else gets.

## Seed trees and an empty disk

A tree's root must be buried before Quay hears of it, or a reorg could void every Take signed for it. In those blocks only
the operator knows of the tree, and it may lose its disk. So new trees have 3 × 4^n seeds. The root's value then names its
size and count, no full branch has that value, and a scan of Keelchain finds it again.

## What is left

- A higher Release needs Quay's approval, so when Quay is silent a child adds the fee instead. But seals are kept only
  in memory. If a Claim is mined alone, and Keelchain and the operator both restart while Quay is down for all of
  `release_blocks`, the operator loses the stake.
- Quay keeps a Merge's id but not the Merge. An operator that restarts asks for another, and if the first is mined after
  all, the credit becomes coins on Quay. Nothing is lost, but the operator doesn't withdraw them by itself.
