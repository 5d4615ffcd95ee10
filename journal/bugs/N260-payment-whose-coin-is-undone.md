# N260: The TypeScript and web wallets lose a payment in silence if a reorg undoes the coin that it spent

Component: TypeScript client
Status: fixed
Tests: `a payment whose coin a reorg took is dropped, and excluded by the next`

## How it showed

An independent tester paid one payee, and a block later another, from the change. A reorg of one block dropped both, and `dropped()` listed only the first. The second payee was never paid, and nothing said so, in 6 runs of 6.

## Cause

The wallet took a coin that its scan didn't show for one that a block had spent. It is what [N148](N148-two-commands-one-txid.md) left.

## Fix

It asks what spends such a coin. If nothing does, the payment is dropped. A payment in its place spends a coin of the dropped parent, where that was the wallet's own.

## Cost

One more call while a payment is mined and not yet buried. A payment that is given up, and whose coin never comes back, stays in storage. If the parent was someone else's, no coin of ours can exclude it.

## Review

An independent tester reran the case on real processes, and `dropped()` listed every lost payment. It found two faults, each in 2 runs of 2. A given-up payment from the change of a dropped parent stayed in `givenUp()` after both were made anew and buried. And a payment that a plain reorg left in the mempool with its parent for six blocks was forgotten, so a restart of Keelchain lost it in silence.
