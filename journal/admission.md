# Too many withdrawals, too few coins

Two runs broke the promise of 2 hours with every operator honest. At [7 times the peak](runs/performance.md#load), two withdrawals in five were late.
And with [450 coins an operator](early-repayment.md#the-least-capital) in place of 500, two in five timed out.

Figures are from one run each, on seed 1, with 2-second blocks and 4 sequencers, on an 8-core EPYC virtual machine, unless they say otherwise.

## Confirming only what can be paid

The promise is about a withdrawal that is *confirmed*, so Quay can keep it by confirming fewer. But a withdrawal is also the only way onto the
timeout path, and with no operators the queue is always too long. So Quay has to tell a long queue that is moving from one that isn't.

| option | why, or why not |
| --- | --- |
| Each node turns requests away at its door | A cheating or careless leader would confirm them anyway. |
| Refuse it inside a block, as with a fee over its cap | The "no" would be proven. But it costs the user a fee, fills blocks when they are scarcest, and the audit would need its own copy of the lanes. |
| **Such a request makes its block invalid** | Chosen. Every voter checks it, it costs the user nothing, and the books don't change. The "no" is only the nodes' word, so a client must reuse the nonce, as both of ours already did. |
| Let the user sign for an unpromised withdrawal | Clean, but every client must know of it, and one that didn't would be shut in when the operators died. |
| A fee that rises with the queue | It rations without bounding anything, and honest bursts would run into their caps. |

### How long a queue

The unit is the batch, packed just as the lanes will pack it. Counting coins or withdrawals would be out by up to half, since two parts of 126 coins don't share one.
A *round* is a batch for each lane.

- **At most 6 rounds**, because the deepest reorg takes the other 6 blocks. With 32 lanes that is 38,874 withdrawals, or 39 blocks of the peak at once, or 46,500 coins (derived).
  A burst of 7 to 11 rounds would be paid in time if there were no reorg, and part of it now has to wait outside. One request can't be larger either; it could be 1,024,000 coins before.
- **Less if the lanes are slow**: what they would clear in 6 blocks, at their pace of the last 12. A lone operator, for one, gets each lane only every second block.
  We first allowed 10 blocks, and the runs below had that. The independent check's `peak-turned-away` showed it to be wrong: cheating payers cut the pace by a third, the queue
  stood at 9 blocks, and one 3-deep reorg made 627 withdrawals late. A reorg costs the same blocks however slow the lanes are.
  Counting Payouts would make a quiet day look like a slow one, so the pace counts the lanes that have nothing unmined after a block.
- **At least a round and a half.** We began with 3 rounds, to be safe from refusing ordinary traffic. That let operators who were short of coins fall 20 blocks behind with nobody turned away.
- **No limit once 6 blocks have moved under half a round.** A single Payout doesn't count as paying, or one cheat could keep the door shut with one an hour. Nor does a lane that a Void has freed.
  When operators come back their record starts afresh, so that they aren't judged by their absence.

### What it does

`scenarios/check/overload.toml` offers 1,000 withdrawals a block to 3 lanes that carry 627, with a spell of full blocks and a reorg.

    scripts/independent-check scenarios/check/overload.toml

| of 50,101 | turned away | paid | timed out | broken promises | wait, p50 and longest |
| --- | ---: | ---: | ---: | ---: | --- |
| Before | 0 | 41,898 | 8,203 | 31,118 | 14, 20 |
| **After** | 15,690 | 34,411 | **0** | **0** | **6, 11** |

A request that is in a pool when the room runs out waits there for the next Keelchain block, so the slowest confirmation took 2 s against 0.3, and 3.7 s in a later run, which both checkers passed.

Nothing was turned away in `lights-out` or `claim-storm` with the peak's 1,000 withdrawals a block, or in `bank-run` at `--load 20`. In `lights-out`, 25,220 were confirmed that nobody would pay, and all were reclaimed.
`cargo test --release -p operator backlog` has the edges: a reorg of 5 with a full queue, a lone operator, and an Escape that is asked for behind a full queue.

### What a flood costs

These are the prices from before [fees followed cost](next-block.md#what-a-flood-costs). Only a withdrawal that is really made takes room, and it pays for 603 vbytes where it uses 43. To hold the door shut, a flood must buy a round in every block: 6,479 of the smallest, or 31 parts of 126 coins.
Either costs 0.39 coin a block at the normal rate, which is 56 coins a day, and the second needs 3,900 coins a block to go round (all derived). The fee comes back only if nobody pays, and then the door is open.
Honest users still compete for the room that each block frees. Before, the same flood would have made everyone late.

### Why 21 Payouts of 31

We suspected that Payouts were outbid in full blocks. They aren't. With 7,000 withdrawals and 1,000 deposits a block, in blocks of 450,000 vbytes and with 6 operators, it was the deposits that queued.
All 210,022 withdrawals were paid within 4 blocks, which takes nearly every lane in every block. So the bidding is unchanged. What is left is that Quay was behind in the large run, so that Payouts missed their
2-second blocks; once Quay was faster, [the same load](runs/performance.md#load) had no withdrawal wait over 5 blocks.

## The cliff in capital

We guessed at coins stuck in pledges, change or seeds. The operators' own gauges showed otherwise: with 13,000 withdrawals queued, they held **about 11,000 idle coins** of their 18,000, and most could afford any batch.

**They were all paying the same one.** Once a batch is 4 blocks late nobody waits for its place in line, and each operator took the oldest batch first. An offer ties up its coins for the block, win or lose.
So 40 operators together paid in a block what one of them could afford. That is under 450 coins, and 620 a block were coming, so once the queue was late it stayed late. In memory, 16 operators
that could each afford one of 11 late batches paid exactly one a block.

| option | why, or why not |
| --- | --- |
| Keep the waits in line for late batches | A lone honest operator would lose time just when it has none. |
| Leave a batch that another has an offer for | All decide at the same moment, and a cheat could make offers that it never sends. |
| A random order | A lone operator would no longer pay the oldest first. |
| **Deal the batches among those who have been making offers** | Chosen. It changes only the order in which an operator spends, so one that can afford them all pays them all as before. With one player it is oldest first. |

These are `scenarios/trade-offs/least-capital.toml`, with 149,919 withdrawals.

| coins an operator | code | owed, mean | turned away | timed out | wait, p50 and p99 |
| ---: | --- | ---: | ---: | ---: | --- |
| 450 | before | 7,408 | 0 | 63,886 | 16, 21 |
| 450 | dealt, with a floor of 3 rounds | 15,669 | 0 | 0 | 3, 15 |
| 400 | dealt, with a floor of 3 rounds | 13,945 | 0 | 25,498 | 14, 20 |
| 500 | **now** | 13,231 | 0 | 0 | 1, 2 |
| 450 | **now** | 15,760 | 1,747 | 0 | 3, 16 |
| 400 | **now** | 13,899 | 12,921 | 17,974 | 12, 20 |
| 800, with no early Takes; a fifth timed out before | **now** | 29,438 | 0 | 0 | 3, 10 |

Operators now have seven eighths of their coins out. What remains is a real shortage, and only 500 keeps the 2 hours: 627 were late at 800, 4,184 at 450 and 72,471 at 400. An operator with less than a lot can never claim a full one, and at 400 most of them sat on
320 to 400 coins of credit, waiting for a deposit to make a lot that small.

## What is left

- **The pace is hindsight.** A burst that fills 6 rounds just as the operators dwindle to one, which is then pinned, would be late (reasoned).
- **Operators that pay only 2 or 3 batches a block look like none**, so the limit comes and goes. That is the likely reason why withdrawals still timed out at 400 coins.
- **A batch is cut without regard to what operators hold.** With 60 coins each, in `thin-operators`, most withdrawals time out, and nobody is turned away. Operators now [split a late batch](splitting-a-batch.md).
- **What was confirmed while nobody paid** may be more than returning operators can clear in 12 blocks. It can be reclaimed.
- **If the operators die with the queue full, the door stays shut for 6 or 7 blocks.** Cheats that go on paying half a round an hour can keep it shut behind a queue that they never clear, but any live operator could veto an Escape anyway.
- **The simulation's seeds hardly overload the lanes.** It now excuses a long queue only if that grew while nobody paid, and 1,500 seeds pass, but 1,000 also pass with the limit taken out.
- **It bounds the queue, and not the wait for an answer.** At [ten times the peak](runs/performance.md#load) some requests waited over 30 s. We blamed the client's sending a doubted request again. Without that,
  23 violations remained of 538, so it was not the whole cause, and the rest is unknown.
