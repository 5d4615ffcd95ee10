# Deadlines first

## The problem

`scenarios/overtaken.toml` has no faults. Eight operators hold 3,000 coins each, and users ask for about seven withdrawals of 250 coins a block, which is a little more than those coins can pay.
An independent test found 11 withdrawals late there, and 29 younger ones paid while one of them waited ([GG1](bugs/GG1-withdrawals-are-overtaken.md)). We played it again, and got 11 too.

An offer ties up its coins for the block, win or lose. So that operators wouldn't all race for the oldest batch, the open batches were [dealt out among them](admission.md#the-cliff-in-capital), and each paid its own share first.
When coins are short, most operators have none in a given block, and the few that do reach deep into their own shares. The queue was served nearly at random.

## The wrong guess

The same payments, given to the oldest first, would all have been in time. So we took the order for the whole cause, and changed only that. **It made the run worse**: 39 to 219 withdrawals were late.

That arithmetic assumes that the order is free, and it isn't. Operators that want the same batch collide, so about 4 to 7% less was paid, and the queue grew. Quay let it grow to 93 batches, which was its least limit for a bridge with spare lanes. That is 14 blocks of payments.
A random order makes a few of such a queue late. A fair order makes all of it late.

## The two changes

**The order.** Open batches are sorted by their withdrawals' deadlines, and no longer by their own numbers, since a split makes new batches of old withdrawals. They are dealt a round at a time, two for each operator, and an operator finishes a round before it starts the next.
A batch with 3 blocks or fewer left shares a round only with those of the same deadline. So operators race only for batches that the deal has failed.

**The room.** Once a batch has had no offer for 5 blocks, every operator that could afford it has had a whole block to make one. The limit is then what was paid in the last 5 blocks, or 31, where it was that or 93. If nothing was paid it is 46, as after any outage.
One honest operator with coins offers for every batch, so cheats can't bring that about. It reads no operator's word.

## On real processes

One run each, on a shared machine with a load average of 30 to 90 on 32 cores. The upper half is seed 1 unless it says otherwise, and the lower half seed 2.

| room | order | late | overtaken | refused | paid a block | longest paid wait |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 93 | as it was | 11 | up to 16 passed one | 0 | 6.46 | 13 |
| 93 | the whole queue dealt, after one urgent round | 39 | 39 | 0 | 6.22 | 14 |
| 93 | one for each operator, after one urgent round | 39 | 27 | 0 | 6.20 | 13 |
| 93 | one for each operator, after a round for each urgent deadline | 94, and 219 on seed 2 | 9, and 6 | 3, and 25 | 6.02, and 5.93 | 17, and 20 |
| 46 | as it was | 0 | 0 | 73 | 6.35 | 12 |
| 46 | the whole queue dealt, after a round for each urgent deadline | 0 | 0 | 102 | 5.84 | 11 |
| 46 | one for each operator, likewise | 0 | 0 | 83 | 6.20 | 11 |
| 46 | two for each operator, after one urgent round | 0 | 0 | 63 | 6.46 | 11 |

The room alone passed that run with no block to spare, and fails in memory, below.

**A limit of 46 left too little slack.** With both changes we played seeds 1 to 3 while the machine was starved, and Quay took up to 4 seconds, or two blocks, to confirm. Seeds 1 and 2 had 21 and 16 late withdrawals, of which 3 and 1 were overtaken.
A queue of 46 is over 7 blocks' worth there, and the rule is meant to leave 6 of the 12 for trouble. So the least room became 31, which is what the last rows have. In those, no confirmation took over 0.8 seconds, so they don't show that 31 survives such starving.

| seed | late | overtaken | accepted | paid a block | median wait | longest |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 0 | 0 | 700 of 743 | 6.38 | 4 | 11 |
| 2 | 0 | 0 | 717 of 799 | 6.31 | 4 | 10 |
| 3 | 0 | 0 | 708 of 823 | 6.27 | 4 | 10 |

    ferry bench scenarios/overtaken.toml --seed 1

## In memory

Sixty blocks of seven batches, with gifts in place of early Takes, as in `crates/roles/operator/tests/operator/deadlines.rs`. Each cell has the late withdrawals, the accepted ones and the offers. Rows marked "as it was" are the new code with its rounds turned off.

| room | order | 8 uneven wallets | 8 of 3,100 coins | 20 of 1,100 | 8 of 2,100 |
| --- | --- | --- | --- | --- | --- |
| 93 | as it was | 9, 400, 423 | 0, 420, 446 | 27, 377, 423 | 33, 322, 345 |
| 93 | one each, and urgent deadlines | 5, 373, 603 | 0, 420, 521 | 16, 378, 633 | 24, 329, 433 |
| 46 | as it was | 2, 382, 401 | 0, 420, 446 | 17, 370, 425 | 19, 306, 324 |
| 46 | whole queue, and urgent deadlines | 0, 373, 545 | 0, 420, 450 | 0, 341, 762 | 3, 296, 491 |
| 46 | whole queue, and one urgent round | 0, 373, 545 | 0, 420, 450 | 0, 343, 697 | 8, 298, 494 |
| 46 | one each, and urgent deadlines | 0, 368, 554 | 0, 420, 521 | 0, 343, 726 | 4, 295, 526 |
| 46 | two each, and one urgent round | 0, 380, 480 | 0, 420, 467 | 0, 343, 697 | 7, 299, 452 |

Two for each operator wastes the fewest offers. A round for each urgent deadline halves the late ones where some must be late, and costs next to nothing elsewhere. We took both.
A round for every deadline, urgent or not, made 1.8 offers a batch and had 9% less accepted.

## Not built

**Dealing by the coins that operators report.** They [report them for quotes](quotes.md), so each batch could go to an operator that can pay it, with no collision. But a report comes a Quay block after the coins, a cheat would ask for the oldest batches, and the urgent rounds would still be needed. It could gain the few percent that collisions cost, and only while withdrawals are being refused.

**Waiting in line for urgent batches, with coins kept for them.** With 10-minute blocks that has no collisions either. With the tests' 2 seconds, a line of 40 outlasts the block.

## What is left

With the least room at 31, the last column has no late withdrawal either, and 9 with the old order. But operators that pay far under 4 batches a block can't clear that in time, and a burst was admitted before any shortage showed, until Quay [counted operators' coins](quotes.md#a-deadline-only-where-the-coins-are) ([K15](bugs/K15-admission-by-past-pace.md)).
