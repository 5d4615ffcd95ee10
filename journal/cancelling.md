# Cancelling a withdrawal

## The problem

A withdrawal that was stuck in the queue held its owner's coins for 18 blocks, though no transaction could pay it.

## Options

| | |
| --- | --- |
| Let `Reclaim` come early for a queued one | No new request. But a program that tries to reclaim until it is let would start cancelling. |
| Cancel from a batch too, until it has an offer | The others in the batch would be cut again, and its operator's offer refused, as often as a stranger liked, for one fee each. |
| **A request of its own, for a queued one only** | It ends as `reclaimed`, so the archive, the indexer and every client's proofs are as they were. |

It is free, since an account that has withdrawn everything has nothing to pay with. Each needs a withdrawal, which was paid for.

On a quiet bridge a withdrawal is batched in the block that confirms it, so there is nothing to cancel. It is then paid in the next Keelchain block.

## What it could have broken

The lanes' room and the count of traffic that sets fees only ever rose between Keelchain blocks. One batch's worth of coins, withdrawn and cancelled about a hundred times, would have filled the room
for a hundred request fees. So a cancel takes itself off the count, and a block with any counts the backlog afresh, once.

Holding room still takes coins in escrow, and a queue forms only behind batches that can't be cancelled. A deep reorg may have undone the Void that returned a withdrawal to the queue, so nothing
is cancelled during one.

## Speeding up a deposit

`bump` and the browser's button already replace a deposit at the going rate, after `--no-wait` too. Only naming the first rate was missing: `deposit --fee-rate`.
