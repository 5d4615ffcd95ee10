# Racing to pay

## The problem

From the block after a batch is made, any of 40 operators may pay it. Two things pull against each other.

- One honest operator must get every batch mined within 12 blocks, whatever the other 39 do. When the assigned operator
  is merely dead, the batch may lose one block and no more.
- Every offer costs a request on Quay and 12 signatures, and ties up one of the loser's coins until the batch is settled.
  So all 40 must not jump at every late batch.

Figures are *measured* in one thread against the real state machine and mempool, in 2-second blocks where a request or a
send takes 100 ms. They are the same on every run:

    cargo run --release -p operator --example policies
    cargo test --release -p operator -- --show-output payouts

A wait of 2 blocks was the floor here: a batch was cut on the block after the request, and mined in the next. [It is now 1](next-block.md).

## One rule

I began with a list of cases: a dead operator, a pin, an eviction, a jump in fees, a reorg. They turned out to be one. A
batch is *attended* while the mempool holds a spend of its baton that pays enough for the batch's age. It doesn't matter
whose that is, the operator's own included. Any batch that isn't attended gets paid. An operator therefore keeps no record
of what it has sent, and restarting all of them before every block changed nothing: 24 offers for 24 batches.

"Enough" is the going rate for the first blocks, and not more, or an honest Payout that missed its block by a
millisecond would be outbid by its honest neighbours.

## Who goes first

Each batch has its own line of operators, and each waits `stagger_ms` longer than the one before. The waits shrink with
the square of the blocks lost, and are gone after four. For 40 batches:

| `stagger_ms` | offers, 10 of 40 dead | longest wait | longest wait, 39 of 40 dead |
| --- | --- | --- | --- |
| 0 | 330 | 3 | 3 |
| 50 | 57 | 3 | 3 |
| **200** | **47** | **3** | **4** |
| 800 | 47 | 3 | 5 |

With nobody dead there are 40 offers at any setting. 200 ms is the least of these that covers an approval and a send.

A line costs a lone honest operator time on every batch: it waited 4 blocks for 21 of 30. So an operator that has just
stood in for another goes to the front, and then only the first 2 of the 30 wait 4. This needs no memory either, since
Quay's unsettled batches show who paid them. Only winners move up, so a stall that makes everyone late doesn't leave a
stampede behind it.

## What it takes to get in

| the others | longest wait | without the rule |
| --- | --- | --- |
| park a Payout and a 1,000-vbyte child just under the market, at tenfold fees | 4, by paying for all that it replaces | 7, by climbing the ladder alone |
| pay the miner twice the going rate to leave the honest Payout out | 2, by adding what went missing | 6 |
| replace it, then double-spend their own funding | 3: the same sealed Payout goes back in | |
| reorg 3 blocks, every 7 | 6, with 34 offers for 30 batches | |

I had missed the second. I assumed that the fee I pay is the fee the miner sees, and my operator sat on a Payout that it
thought was good enough. It now reads its own fee back from the mempool, as it does a rival's.

A block that is full of Challenges on full lots would put the going rate at 36,000 times the normal one (*derived*). So a
rate over 20 times normal is believed only by steps. In a passing spike to 5,000 times, one Payout cost 0.0008 coins and
waited 3 blocks, where believing at once cost 0.21 and waited 2. When the spike lasts, the wait is 6 and the fee 0.47.
Later batches [don't wait the same spike out again](bugs/N142-underbidding-in-a-lasting-spike.md).

On real processes, one honest operator among 9 that stall, pin, pay late and pay wrong, with reorgs and tenfold fees,
saw all 1,139 withdrawals paid within 7 blocks (one run, on a crowded machine):

    ferry bench crates/roles/operator/scenarios/lone-payer.toml

## The ladder as it stands

| blocks waited | 0 or 1 | 2 | 3 | 4 | 5 | 6 on |
| --- | --- | --- | --- | --- | --- | --- |
| a good enough fee, in going rates | 1 | 2 | 4 | 8 | 16 | 32 |

A bribe to miners can keep out even the top of that table. So the operator also counts the blocks that passed over a good enough Payout. After 10 of them it bids its whole ceiling,
and a quarter as much for each one fewer. After two, it skips ahead if it must, to reach the ceiling in a withdrawal's last block, or sooner by the 2 blocks that each round of the queue behind it needs.
Batches whose users waited behind that one skip ahead at once. Neither of those two reasons takes a bid past a sixteenth of the ceiling. Blocks in which it was down or had no seal don't count.
For an empty batch they count only while withdrawals wait for a lane.

## Never being barred

Quay bars an operator that spends a Payout's funding elsewhere, because that is how a Payout is cycled. An honest one
could stumble into that in five ways.

| how | what prevents it |
| --- | --- |
| A bump is evicted, its coin funds a Payout, and someone sends the bump again. | Small coins never fund Payouts, and a large one that funds a bump is noted on Quay. Value alone tells them apart, so an empty disk does too. |
| It restarts, and splits a coin that its last run had just offered. | No splitting until every batch from before the start is mined. |
| It restarts, or a reorg comes, and it offers a coin that its own split is spending. | It asks the mempool about its own coins before each offer. |
| Keelchain forgets its split, it restarts and offers the coin, and a stranger sends the split again. | Quay notes the coin before the split is signed; see [simulation](simulation.md). |
| It loses a race, gives the coin to the next batch, and a reorg revives the first Payout. | A change to the ledger: any approved Payout is an innocent spender. |

The last was a flaw in the ledger's rule, and a test fails without the change. The alternative was never to reuse such a
coin, but then a cheat that pays late could freeze one honest coin for 6 blocks with each batch. They are still used last.

## Choosing coins

I expected to use `bdk_coin_select`'s branch and bound. It looks for a selection with no change, which almost never
exists when coins are a million times the cost of change. In 20,000 random wallets of 32 coins it found an answer within
1,000 rounds for 53%, and never one with fewer inputs than largest-first (*measured* once, with a throwaway program). The
operator takes the smallest coin that is enough alone, or else the fewest, and uses the library for the arithmetic.

It has since come to prefer buried coins; [two-hours.md](two-hours.md#what-the-new-test-found) says why.

## What is left

- An operator looks at the mempool every 25 ms (150 ms while every open batch is another's and has missed one block at most). A cheat that knows when the next block comes can evict in the last of
  those, at the price of a real fee and 24 blocks barred. With 39 taking turns they could keep that up. Blocks at fixed
  intervals allow it, and random ones don't.

The rules are now [pure functions, with a table of cases](patches-on-patches.md#bidding-for-a-payout). The figures above are from a slower ladder than today's. [slow-links.md](slow-links.md#the-same-lesson-for-fees) says why it changed.
