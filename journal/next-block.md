# Payouts in the next block, and their fees

## The problem

A batch was cut when it was full or when a Keelchain block had just come. Below a fifth of the peak none ever filled, so nearly every withdrawal missed the next block: 0.6% made it in `quiet-hour`.
And each withdrawal paid for a whole Payout, 603 vbytes, where at the peak it used 46.

The two have one cause: Quay didn't know how many withdrawals to expect.

## When to cut

| option | why, or why not |
| --- | --- |
| A timer | With Poisson blocks, long gaps use up the lanes. A review's model of an 8 s timer made the peak worse, 79% for 89%. And Quay makes no block while it has no request. |
| Grow a Payout by replacing it | About 99%, but Voids, reclaims and the audit all rest on a batch being fixed. [A quiet bridge now does it](growing-batches.md). |
| Make each batch of a block a little larger than the last | It needs no history, but takes 14 Payouts for 100 withdrawals and over 25 for 1,000 (derived). |
| **A sixth of a usual block** | Chosen. On average half a batch, a twelfth of the withdrawals, is still queued when the block comes. |

The usual block is a mean over about 8, so on a new bridge, or in a sudden rush, it is far too low. The batch therefore follows this block's count too, if that is more. With no history the first six withdrawals go alone, and each later batch is
a fifth larger than the last. The same rule stretches the batches in a long gap between blocks.

Our first version cut small batches whether or not they were being paid. In `thin-operators` each operator has one coin, which funds one Payout a block, and waits rose from 2 blocks to 5 while they still had the money.
A lone one would never have caught up. So a small batch is now cut only while every unmined one has an offer and has missed one block at most. Otherwise the old rule holds.

Half of the lanes are kept for full batches. So tiny withdrawals waste 16 lanes at most, for one block, and each pays for its Payout. The room in the lanes is counted afresh after such a batch, since the space that it left is gone.
Inflating the usual block gives the old behaviour, until the mean has decayed.

## Fees

| option | why, or why not |
| --- | --- |
| Take the old fee, and give back what the batch didn't use | Exact, but the user learns the price last, and every checker would need to know the batches. |
| The whole Payout whenever more than a round waits | It follows the lanes best. But the audit has no lanes, and would have to take Quay's word for each fee. The price would also jump twelvefold, past any wallet's cap. |
| **A share of the usual batch, from counts that the audit can repeat** | Chosen. [The protocol](../docs/concepts/withdrawals.md#batches-and-fees) has the tariff. |

Bytes are charged at a quarter over the going rate, so a batch that is cut between blocks pays for itself even if all its withdrawals are the smallest. Bytes used to bring operators half of their income, so their share rose from 100 millionths to 185.
At the peak a withdrawal under 0.64 coin now pays less, and a larger one pays more (derived).

There is no discount once withdrawals have waited over 12 blocks with no Payout buried. With the operators gone, a stranger could otherwise keep every fee too low to [pay its way out of the harbour](harbour-fees.md), and reclaim its own.
We first counted only withdrawals that had been paid. That made the first 7 blocks of every rush dear, and raised the median fee of a 60-block peak from 4,404 units to 5,175.

### What a flood costs

To keep the queue full, a flood must fill all 31 lanes in every block. All figures are derived, at the normal rate, and `no_mix_of_small_and_large_withdrawals_fills_every_lane_cheaply` holds them over 0.35.

| coins a block | before | now |
| --- | ---: | ---: |
| 6,479 of the smallest withdrawals | 0.39 | 0.44 |
| 31 parts of 126 coins | 0.39 | 0.72 |
| The cheapest mix, about 21 lanes of the first and 10 of the second | 0.39 | 0.36 |
| Half as many of the smallest, which is enough while [a lone operator](admission.md#how-long-a-queue) pays | 0.20 | **0.02** |

The last row is the price of a tariff that doesn't look at the lanes. Such a flood turns withdrawals away, and makes none late. And at five times the peak, which fills three quarters of the lanes, honest users pay for about 270 vbytes of the 500.

## Results

Each figure is from one run on seed 1, on an 8-core machine of its own.

| | paid in the next block | wait: mean, p99 | vbytes a crossing | median fee, units | operators' income, coins | most coins fronted |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| `quiet-hour`, before | 0.6% | 1.99, 2 | 127.8 | 8,088 | 0.283 | 1,196 |
| after | 88.5% | 1.12, 2 | 155.4 | 5,468 | 0.288 | 1,164 |
| `trade-offs/peak-crossings`, before | 78.0% | 1.22, 2 | 102.6 | 8,028 | 7.00 | 10,157 |
| after | 80.3% | 1.20, 2 | 103.0 | 4,405 | 6.91 | 9,808 |
| The same with Poisson blocks, before | 78.9% | 1.24, 3 | 102.7 | 8,028 | 7.00 | 9,971 |
| after | 78.3% | 1.27, 3 | 103.1 | 4,781 | 7.08 | 9,711 |
| 80 blocks of `trade-offs/least-capital`, before | 80.4% | 1.20, 2 | 57.4 | 8,026 | 9.39 | 13,299 |
| after | 76.5% | 1.24, 2 | 58.2 | 4,373 | 9.28 | 13,189 |

    cargo run --release -- bench scenarios/quiet-hour.toml --out out/quiet

Income is `payout_income_coins`. So quiet hours gain most of a block for 28 vbytes a crossing, and at the peak the wait is about what it was. The last pair has 40 operators on 8 cores and lost 4 points, for which we found no cause.
Of the 1,459 Payouts in the four later runs, 3 cost more than their fees. Before, none did.

## What is left

- **The batch that a block cuts can be too small for its fee**, when one or two small withdrawals are left over. It loses 6,000 units at most, once a block, and its operator also gets the batches that follow.
- **Cheats' offers that are never sent can still leave 16 small batches waiting.** A lone honest operator needs three coins to clear those within the 2 hours, and splits its wallet that far from about 400 coins (reasoned).
- **While most operators are dead, batches are cut as before**, since the one that is assigned makes no offer. A lone operator pays in 3 blocks.
- **When traffic falls suddenly, withdrawals wait two blocks again** until the mean has followed: 13 blocks for each sixfold fall (derived).
- **A wallet that signs for exactly the quoted fee can be refused** if a block comes first, since that can raise the fee by a seventh. Ours allow a quarter.
