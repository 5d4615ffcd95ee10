# Advances under stress

## The problem

No deposit with over 6 confirmations could be [advanced](advances.md), and the fee assumed a mint at 7. Both took a Sweep to be on time. So when Sweeps were late, which is when
users most want a lender, there was none: an overloaded rush of 41,725 deposits, a quarter of them fast, had no advance at all.

## What was chosen

A deposit whose Sweep is mined can be advanced until a third of its timeout has passed. The fee goes by the blocks that are really left until the mint. Lenders' limits already
went by the Sweep's depth, and are unchanged. The cost: if a reorg takes such a Sweep, there are 32 hours to mine another before a Refund, not 47.
The fee now depends on the Sweep's block, so an offer is refused while a tip's facts are partial.

One run each on a shared machine: 4 sequencers, 4 operators, 2 lenders, and 36 blocks of 1.5 s with 300 fast deposits of the peak's sizes. Of the 10,592, half a percent are too small to earn a lender Quay's fee.
The limits alone would give 99.5% and 2.39 blocks (modelled).

| | advanced: before | after | mean wait, blocks: before | after |
| --- | ---: | ---: | ---: | ---: |
| Calm | 99.5% | 99.5% | 2.37 | 2.37 |
| An operator away | 99.5% | 99.5% | 2.44 | 2.37 |
| Random block times | 92.5% | 99.1% | 4.03 | 3.79 |
| Reorgs of 1, 2, 1 and 3 blocks | 94.3% | 99.0% | 2.98 | 2.79 |

A rush of 3,000 a block at full size, with 5-second blocks and an operator away, had 94.8% of its fast deposits advanced, after 2.42 blocks. Its deposits are smaller, and the model gives 95.1% and 2.35.
With 2-second blocks and too little CPU it had 38%.

## What still binds

- **Signing takes time.** Many of those random blocks are shorter than it, so Sweeps miss them. Ten-minute blocks seldom are.
- **An offer must name Quay's very tip.** Once each Quay block learns a new Keelchain block, nearly every offer is out of date (reasoned, and the likely cause of the 38%). Accepting an ancestor of the tip
  would cure that, but facts don't say whether there was a reorg, and that check is what stops a leader from holding an offer across one.
- **A lender pauses** while a reorg has one of its deposits. That is one of its limits.

## Quotes

The web app promised a fast deposit one block, which a quarter of them get at the peak (modelled). Working the wait out from the default limits would be wrong for any other policy, and with no lender.
So Quay keeps one row for each power of two: the mean wait of the latest fast deposits of that size. When lenders stop, it shows only once a deposit is minted unaided, six blocks later.
Anyone can sway a row with deposits of their own, and nothing but quotes reads it.

The standard wait stayed at 7 while deposits queued for 17, because every block held some Sweep. It now adds the queue that both the newest mined Sweep and the oldest unmined one show. It trails a queue that is still growing.

## A mistake

The audit held all that was ever advanced on a block against an offer's limit, and Quay only what is not yet repaid. The two were equal until one block could have both minted and advanceable deposits.
The first full rush then showed 612 violations that were none. The audit now subtracts repayments.
