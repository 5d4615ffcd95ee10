# The last misses of the 2 hours

## The problem

After [the first round of fixes](slow-links.md), three of the independent check's scenarios still paid withdrawals late.

| scenario | what it does | late |
| --- | --- | --- |
| `very-slow-third` | 3 of 7 sequencers and the only honest operator are 1 s from everyone | 201, by up to 12 blocks |
| `keelchain-far-and-gone` | Keelchain is 0.8 s away, and later has a 5-deep reorg | 2, by a block |
| `small-every-cheat` | Every cheat, a 5-deep reorg every 8 blocks, and Keelchain killed for 3 | 36, by up to 2 |

A block lasts 2 s, so the 2 hours are 22 to 24 s, and in the first scenario a round trip is a whole block.

## Counting the round trips

The seconds are derived from the code, for `very-slow-third`.

| step | was | now | by |
| --- | --- | --- | --- |
| Timeouts grow to fit the links | 3 failed turns, then a doubling with each | one round trip | echoes |
| A Quay block, of which a payout needed 3 | 4 s or more: one view to make it, one to skip the rest of the turn | 2 s | filling the last view |
| A far voter sees a Keelchain block | 5 to 11 s later | 3 s | a pipelined follower |
| The assigned operator's head start ends | a Quay block | nothing | offering on the operator's own view |
| The operator looks at the mempool before it offers, and again before it sends | 2 to 8 s each | nothing | going by the last answers |
| It hears of its approval, gathers the seal and sends | 8 s | 2 s | sequencers carry the Payout |

**Echoes.** A view that times out looks the same whether the leader is dead or the link is slow, so timeouts could only
grow cautiously. Each sequencer now asks the others to send a message back, four times a second, and stretches its timeouts
to one and a half times the round trip to the nearest quorum. Three cheats can't lengthen that while the honest are near.
Counting unanswered calls too would react a round trip sooner, but would slow every timer during a halt, and the rejoin rule's
wait rests on them. Timing the votes instead needs no new message, but an equivocating leader can drag those out.

**The last view.** A test's turn has two views. On slow links the first outlasts the turn, and skipping the second took as
long as a block would have. Now the leader fills it.

**Operators don't wait for Keelchain.** If an answer about the mempool takes over 200 ms, an operator enters new races by
the last one. The worst that a wrong guess costs is an offer that loses. Sending again and bidding more still need a fresh answer.

**Sequencers carry Payouts.** An offer now holds the operator's signatures on its funding, which are useless without the seal.
If an approved Payout isn't in the mempool after 200 ms, the sequencers gather the seal and send it, 100 ms apart, and they look again
with each Keelchain block. Each asks about the funding as soon as it sees the approval, so that trip to Keelchain overlaps the others.

| option | why, or why not |
| --- | --- |
| The operator asks for the seal along with its request, and the sequencers hold the call | Only a second slower (derived), and no change to the ledger. But it does nothing for an operator that dies, or after a reorg. |
| The operator hands its signatures to each sequencer | Twelve more calls, and memory that a restart loses. |
| **The signatures go in Quay's state** | Chosen, at 64 bytes a coin until the batch is settled. |
| Anyone may pay a batch from the start | Saves the same Quay block, but lets a cheat take every fee. |
| Leaders hold back facts that far voters can't have seen | Not needed. Quay takes one Keelchain block at a time, so it falls that far behind by itself. |

The harness's `never_pay` and `pay_late` leave the signatures out, or the sequencers would pay for them.

| quiet 8-core machine | before | after |
| --- | --- | --- |
| `very-slow-third`: longest withdrawal | 24 blocks | 9 to 11 |
| `very-slow-third`: a Quay block about every | 7 s | 1.7 s |
| `keelchain-far-and-gone`: longest withdrawal | 13 blocks | 10, and 4 while Keelchain is far |
| `slow-payer`: longest withdrawal | 11 blocks | 6 |

The changes went in together, so what each gave alone is not measured. Quay still stands for 6 s when the links first slow down.

## A test that nothing could pass

None of that helped `small-every-cheat`: 42 were late. Its record says why. A reorg's branch is made in an instant and takes
nothing from the mempool. The scenario kills Keelchain for 3 of the 8 blocks between two reorgs, which leaves exactly the 5 that
the second takes.

| heights | mined at | on the final chain |
| --- | --- | --- |
| 29 | 40.0 s | from the mempool |
| 30 to 34 | 42 to 50 s | replaced, at 50.2 s, by 30 to 35 |
| 36 to 40 | 52 to 60 s | replaced, at 66.4 s, by 36 to 41 |
| 42 | 68.3 s | from the mempool |

Blocks 30 to 41 hold nothing but the harness's own double spends. The 32 withdrawals that were confirmed while 29 was the tip were due by
41, so no bridge could have paid them in time. The other 10 were confirmed under 28, and had only block 29: a bridge that cuts a batch
for each withdrawal would make that, unless the request came in its last moments. All 42 were in block 42.

We could have had the checkers excuse blocks that a reorg made, but that would loosen every scenario. `every-cheat-one-gap` is the same file with the
kill one block later, and the checkers are untouched. One block now outlives each pair of reorgs, and every Payout that is due must be in it.

## What the new test found

It failed at first, with 43 late, and this time a block had been there for them. An operator funds a Payout with its smallest coin that is enough,
which is nearly always the change of its last one. A reorg put five such Payouts back in the mempool as a chain. The first was old enough for the ladder,
so the operator replaced it, and that evicted the other four. They needed new coins and new approvals, from a Quay with three liars in it, and missed the block.

Operators now use buried coins first. One with too few coins for that leaves its own Payout alone for one block if others hang on it.
With that second rule taken out, `payouts_that_a_deep_reorg_takes_are_all_in_the_next_block` leaves 4 of 5 batches unmined.

I had guessed that the old scenario hid no bug behind its arithmetic, because every Payout there was in the first block that could take it.

## A Quay that confirms nothing

The 2 hours start at a confirmation, so both checkers had passed a Quay that stood for 45 s. They now count it against promise 3 if a sound
quorum confirms nothing for 20 s while a request waits, or leaves one request out for 30 s. The limits are in seconds because consensus runs at its real speed in
tests. The first is above the worst stall that we had seen and understood, 13 s; the second is one real turn.

## What is left

- Two reorgs with no block left between them can keep any payout out for as long as their branches are.
- The simulation has no sequencers that carry Payouts. Its operators send their own.
- `very-slow-third` has as little as one block to spare. Slower links, or a deep reorg on top of those, would miss the 2 hours.
