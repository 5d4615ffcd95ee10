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

## The policy as it stands

Each Payout earns a receipt, whose value on Quay is the operator's credit. It claims the largest free lot that its receipts pay for, if the lot is worth `lot_per_fee` times the claim's fees and
uses at least an eighth of its credit. Short of coins and with no such lot, it takes one that is worth 100 times the fees.
It waits up to two blocks for Payouts that will bring its credit to a full lot, unless it is short of coins.
A lot that it signed, and whose signers are all present, goes before a larger one that would have to wait for the window.
A stuck lot goes before all others, and the operator saves its credit for one.
Neither goes before a lot over four times as large, while the operator is short of coins or its credit is over an eighth of its wallet.

**Transactions with no deadline wait out a spike in fees**: a payment to itself, a Claim with its branches, a Take, and taking back a stake. Each pays a going rate of up to 20 times
the normal one at once, or a floor of up to 200 times. It pays a higher rate only once that has lasted 6 blocks. A payment to itself is never raised past a thousandth of a full lot (0.5 coin), and taking back a stake costs 0.025 at most.

If three blocks pass over one of those, or a Merge, a Cash or a Redeem, although it pays the going rate, each further one triples its fee, so that a bribe against its txid doesn't hold it.
The limit is 0.09 coin, or 0.025 for a Merge, a Cash or a branch. Taking back a stake doesn't climb like this.

The wallet keeps four kinds of coin, so that each duty can be paid for:

| kind | is | pays for |
| --- | --- | --- |
| float (working coins) | up to `policy.coins` coins, or two for each lane if it holds two full batches for each; split no smaller than half a full batch | Payouts, stake trees and the fee reserve |
| fee reserve | coins of 0.1 or less, made eight at a time, at 0.05 | Releases, Merges and CPFP fee bumps |
| bump reserve | up to `reserve_coins` (16) of exactly four thousandths of a full lot and 330 units, about 2 coins; 2% of the wallet at most | Releases and bumps that the fee reserve can't pay for. Both reserves, but for one small coin, go to a late batch that lacks only them. |
| stake outputs | trees of stake outputs | Claims; a Take returns the stake to the float |

## What is left

- A higher Release needs Quay's approval, so when Quay is silent a child adds the fee instead. But seals are kept only
  in memory. If a Claim is mined alone, and Keelchain and the operator both restart while Quay is down for all of
  `release_blocks`, the operator loses the stake.
- Quay keeps a Merge's id but not the Merge. An operator that restarts asks for another, and if the first is mined after
  all, the credit becomes coins on Quay. Nothing is lost, but the operator doesn't withdraw them by itself.
