# A batch that nobody can afford

## The problem

In [the independent check](../docs/internals/independent-check.md)'s `thin-operators`, a withdrawal of 0.6 coin was reclaimed though each operator held 7 coins. That record was not kept, so we played the scenario again and set each block's
withdrawals beside the operators' wallets. For 15 blocks on end they held 8 to 24 coins each and paid nothing, while withdrawals of 0.01 coin timed out (measured). A batch is paid whole, and each had a withdrawal too large for anyone.
`a_small_withdrawal_is_paid_in_time_though_it_shares_a_batch_that_nobody_can_afford` is the same case in memory.

Two more ways lead to the same end. Batches that nobody can afford come to hold every lane, so a small withdrawal never leaves the queue. And one that is batched with a much older one is voided with it when that is reclaimed.

## Options

All reasoned.

| option | why, or why not |
| --- | --- |
| Batches by size of withdrawal | Several times the Payouts in every hour, for a case that is rare. And many small ones still add up to too much. |
| Operators tell Quay what they hold | A cheat would say that it is rich, or poor. |
| A Payout that pays part of its batch | Rivals, Voids and the audit all rest on a batch being fixed. |
| Quay halves a late batch by itself | It can't tell poor operators from absent ones, and those that come back need full batches. |
| **An operator asks for what it can afford** | Chosen. Nothing changes until a batch has gone 4 blocks with no offer. |

## The rule

`Split { batch, most }` makes a batch of the withdrawals that fit in `most`, from the late batch, from [other such batches](poor-operators.md) and from the first 1,024 of the queue. It goes into a free lane. If there is none it takes the late batch's lane, whose
other withdrawals go back to the front of the queue.

No Void is needed, since no attempt was approved and so nothing was sealed. Both halves get new numbers, so an offer that was on its way is refused. Anyone may pay either at once, and neither can be split again before the next block.

A batch now holds only withdrawals that were asked for within 6 blocks of its first, which is the timeout less the 2 hours. So no Void comes before each has had its 12 blocks.

    cargo test --release -p operator --test operator splits::

In `thin-operators`, operators now pay 362 of 867 withdrawals, where they paid 158 (measured, one run each). They end most blocks with under 4 coins each, but for what they keep for seeds.

## Who goes first

At first a split took the oldest. `thin-operators` then still failed: its last withdrawal, of 0.6 coin, took 14 blocks in the independent check and 19 when we played it again.

We suspected the 7 coins that are kept for seeds. The record showed something else. In that withdrawal's 12 blocks the operators paid out 108 coins, mostly to withdrawals that were 13 to 19 blocks old (measured).
Once coins are short, oldest first makes everybody late, since each waits behind those whose promise is already broken.

| option | why, or why not |
| --- | --- |
| Front the coins for seeds too | They weren't the cause, and an operator with no seeds can claim no new lot. |
| Those still in time first, oldest first | The newest is then served only in its last block, when one reorg makes it late. |
| **Those still in time first, smallest first; then the late ones, oldest first** | Chosen. It keeps the most promises for the coins. A large one waits longer, and can be reclaimed. |

An operator also splits the batch that gives it the most that are in time. On seed 1, of about 878 withdrawals, 172 were paid in time before (one run) and 364 to 381 after (four runs). The last one took 2 to 8 blocks, and both checkers pass each run, and two on seed 2.
`a_withdrawal_that_is_still_in_time_is_paid_before_those_that_are_late` is the case in memory.

## What is left

- **A cheat can stop a split** by making an offer that it never sends. A small withdrawal is then as late as before, if every honest operator is too poor for its batch.
- **A cheat can split a batch that nobody has offered to pay for 4 blocks.** If every lane is busy then, operators that come back lose up to one round.
  A round was 8 blocks for a lone operator whose wallet is in 4 pieces, until it began to [cut a coin to fit](cutting-coins-to-fit.md).
- **An operator doesn't front the coins that it keeps for seeds**, which are about 7 while its stock of the largest is low. The checkers count those as coins that it has. So they can still report a late withdrawal if no operator has a spare coin beyond those for 12 blocks.
