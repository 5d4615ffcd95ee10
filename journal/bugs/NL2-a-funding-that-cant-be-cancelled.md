# NL2: A swap's claimer can take a funding that a reorg has made impossible to cancel

Component: wallet
Status: fixed
Tests: `a_claimer_gains_nothing_by_naming_a_coin_that_a_reorg_can_undo`, and in TypeScript `a funding joins other coins only to one that no reorg can undo`

## How it showed

An independent attack on [MV1](MV1-a-claimer-can-pin-the-funding.md)'s cure looked for other ways to keep a funder from cancelling, and played this one on real processes. The claimer ended with its 0.05 coin on Quay and the funder's 0.04 on Keelchain.

1. The claimer pays the funder 10,000 units, and locks with that coin in its terms. A maker took any confirmed coin of its own.
2. The funder signs a funding from that coin and a large one.
3. A reorg of one block undoes the small payment, and the claimer keeps it out of the chain. The funder can't cancel, since it cancels by spending a coin that is gone.
4. The lock returns. The claimer has its payment, the funding and a claim mined together.

It needs a reorg at the right time, a payment that stays unmined for 290 blocks, and the large coin unspent for as long. All of that is within the first trust row. Swaps were in no release.

## Options

| option | why not |
| --- | --- |
| Cancel by another of the funding's inputs | A funder with no disk doesn't know them, and each version may have others. |
| Name only a buried coin | Every coin that a maker receives, and its own change, would be idle for an hour. |
| **Stake no other coin on one that is not buried** | Chosen. |

## Fix

Until the named coin is 6 deep, it is the funding's only input. A maker and a taker name a coin that is enough alone, or else a buried one.

What a claimer can still get is that one coin, which the reorg had already taken from the funder, and which its payer could as well have spent again. [The limits](../../docs/limits.md#what-cant-be-undone) say so.
