# Quotes that warn

## The problem

With every operator stopped, an independent review was quoted `operators_paying: true` and 2 blocks for over 60 blocks. The flag came from the lanes' pace, in which an idle lane keeps up, so a quiet
bridge never looked silent. It was told the same after a deep reorg had stopped Quay for good. And after a long outage, 7 of 176 withdrawals could be reclaimed within seconds, because they were dated by a
Keelchain height that Quay was about to race past.

## What was chosen

**Count the blocks that work has stood still.** One row counts those that withdrawals have waited since a Payout was mined, and likewise for deposits and Sweeps. At 4 the quote warns. Changing the pace itself was turned down,
since it decides which withdrawals Quay takes, and is right for that. Heartbeats from operators would find an idle bridge's failure too, but an operator that answers need not pay, and Quay would never be at rest.

**Judge a stop by the usual gap between blocks.** A relay has no Keelchain node, and no setting gives the block time, so Quay keeps the mean of its last 32 gaps. Eight times that happens by chance once in 3,000 blocks (derived),
and takes 80 minutes to show. So the quote also gives Quay's height, which a wallet can compare with its own node's at once.

**Let the facts say how far Keelchain has got.** A leader that is ahead of Quay names its own height less one, and a voter accepts any height that it has seen. The other way was for leaders to hold withdrawals back while
catching up, which leaves requests unanswered. A cheating leader can leave the height out, but can't lower one that an honest leader has given.

## While nobody sees Keelchain

The [independent check](../docs/internals/independent-check.md) cut every sequencer off from Keelchain for 8 blocks. No leader could name a newer height, so 41 timeouts started up to 9 blocks early (measured).

| option | why not (reasoned) |
| --- | --- |
| Start at the first tip that Quay learns after the request | A view catches up a few blocks at a time, so that tip is stale too. |
| The same, with leaders naming their Keelchain node's height | A cheat leaves it out, and a node that is syncing doesn't know it. |
| Voters refuse facts that name too low a height | Four sequencers that are ahead of the other eight would halt Quay. |
| Don't count blocks that Quay learns in a burst | Blocks that were mined after the request would not count either. |

**Chosen: go by the blocks' timestamps.** The facts carry the tip's, and voters check it like the rest, so neither a leader nor the speed of a view has a say. A withdrawal stays in `undated` until Quay sees a block
that is no older than its request, and until then its height follows Quay's tip. Usually that is the very next block, and nothing moves. It costs one small row for each withdrawal, for one block.

A miner that backdates its block puts timeouts off by that block. If Quay's clock is ahead of Keelchain's they are put off by the difference, and never by more than 1,008 blocks, so that no clock can shut the timeout path.
A miner that dates a block ahead during an outage can start a timeout early by as much, which Bitcoin limits to 2 hours. An early timeout costs a Void's fee, and no user's coins.

## Limits

Quotes [now warn](bugs/K42-quotes-warn-wrongly.md) while every operator is suspended. If one answers and doesn't pay, the first user still gets no warning, and the first after it mends gets a false one. One cheat that pays a batch every third block hides the first flag, until the pace shows it.
