# How large a lot, and how many lanes

## The problem

Lots of at most 500 coins and 32 lanes were chosen on paper. Larger lots mean fewer graphs, claims and false claims, but an operator must front a whole
one before it is repaid. More lanes carry more Payouts in a block, and each ties up a baton. Both are fixed when a bridge is founded.

**We kept 500 and 32.** Past 500 there are almost no bytes left to save, and below it the worst storm doubles with each halving. 32 lanes
are as many as a Keelchain block can use while a third of its crossings are deposits. A run has none, so there are now [more](spare-lanes.md).

## How it was measured

Each figure is from one run on seed 1, with 2-second blocks and [early Takes](early-repayment.md), on an 8-core EPYC virtual machine of its own.
The whole peak doesn't fit one of those, so each question has a scenario that keeps only what its answer depends on.

| question | scenario | what is cut |
| --- | --- | --- |
| Bytes, lanes | `trade-offs/peak-crossings.toml` | 4 operators, no transfers or reads, 60 blocks. All 1,500 crossings a block and 12 sequencers stay. |
| Coins | `trade-offs/peak-coins.toml` | 4 sequencers, and the peak's coins in a tenth as many crossings. All 40 operators stay. |
| The storm | `claim-storm.toml` | Nothing. |

    cargo run --release -- bench scenarios/trade-offs/peak-crossings.toml --set lot_max=25_000_000_000 --set lanes=8

A batch holds at most half a lot, so it changes with `lot_max`.

## Lots

| largest lot, in coins | 125 | 250 | **500** | 1,000 | 2,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| **Bytes** | | | | | |
| vbytes a crossing, against a floor of 99 | 106.7 | 103.5 | **102.6** | 102.1 | 102.1 |
| lots made | 347 | 205 | **147** | 117 | 126 |
| claims | 311 | 182 | **121** | 90 | 85 |
| Payouts | 640 | 348 | **308** | 307 | 310 |
| **Coins** | | | | | |
| owed to operators, mean | 10,287 | 11,229 | **12,355** | 12,168 | 15,041 |
| still owed when all was quiet | 1,121 | 2,183 | **3,141** | 2,480 | 10,755 |
| blocks until repaid, p50 and p99 | 19, 30 | 19, 48 | **13, 74** | 20, 61 | 53, 94 |
| [least capital](early-repayment.md#the-least-capital) that passed, and most that failed | | 400, 300 | **500, 450** | | |
| **Work**, in the runs for coins | | | | | |
| CPU a crossing, ms | 71 | 40 | **35** | 32 | 33 |
| largest operator, MiB | 555 | 343 | **253** | 201 | 158 |

Compare the last two rows only along the row: each of those crossings stands for ten. At 125 the machine was short of CPU, and the slowest 1% of deposits
took 10 blocks in place of 7.

Lots matter less to the coins than the rule of thumb, a lot for each operator, says. Most of what is owed is the outflow of the 14 blocks that a
repayment takes, about 8,700 coins, whatever the lots hold. And a lot is seldom full, because a Sweep never waits: a block brings in about 600 coins, so a limit
of 1,000 or 2,000 makes much the same lots. At 2,000 it does harm. An operator's share of the whole run, about 1,860 coins, doesn't reach a founding lot, and about a
seventh of all that was paid out was still owed at the end.

## The worst storm

In the worst storm 39 operators claim every lot of a vault of 2,000,000 coins. A false claim puts 377 vbytes on Keelchain: 84 of branches, a Claim of 154 and a Challenge of 139.

| largest lot, in coins | 125 | 250 | **500** | 1,000 | 2,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| **Derived** | | | | | |
| false claims | 625,000 | 313,000 | **156,000** | 78,000 | 39,000 |
| full blocks that they take | 236 | 118 | **59** | 29 | 15 |
| stakes that the gang burns, in coins | 78,000 | 78,000 | **78,000** | 78,000 | 78,000 |
| **Measured** | not run | | | | |
| false claims mined | | 312,924 | **156,818** | 78,667 | 39,591 |
| blocks until it was over, to the next 5 | | 140 | **70** | 45 | 25 |
| least slack of a Challenge, of 23 | | 22 | **23** | 23 | 23 |
| longest withdrawal, in blocks | | 6 | **4** | 5 | 4 |
| the watcher's memory, MiB | | 262 | **214** | 160 | 129 |

No false claim was paid. The lot's size sets how *long* the storm lasts, and not how close it comes: Claims can't arrive faster than blocks hold them, so the slack
stays. The gang pays the same either way, so halving the lots doubles what its money buys. With 10-minute blocks, Keelchain is jammed for about 10 hours at 500 and
20 at 250.

We once counted the price of outbidding the Challenges as the best argument for larger lots. But [the cheap ways to keep one out](late-challenges.md#the-price-of-censoring-a-challenge) fill no block, and
no size of lot makes the stakes alone enough. A founder who expects a large vault and rich operators
could reasonably choose 1,000: it was no worse than 500 in bytes or coins owed. We didn't, because it doubles the batch, and so the least that an operator must
hold to be of use. Safety rests on one operator being honest, so we would rather that more could afford to join.

## Lanes

A lane takes one Payout a block, of at most 209 withdrawals and half a lot. The first lane is the harbour's. Waits are the p50, p99 and longest, in blocks.

| lanes | withdrawals a block (derived) | coins in batons | vbytes a crossing | waits at the peak | with a reorg of 5 every 20 blocks | the same, at 5,000 withdrawals a block |
| ---: | ---: | ---: | ---: | --- | --- | --- |
| 4 | 627 | 0.2 | 110.7 | **16, 20, 20** | | |
| 6 | 1,045 | 0.3 | 102.6 | 2, 2, 3 | | |
| 8 | 1,463 | 0.4 | 102.6 | 1, 2, 2 | 3, 7, 8 | |
| 16 | 3,135 | 0.8 | 102.6 | 1, 2, 2 | 1, 8, 8 | |
| **32** | **6,479** | **1.6** | **102.6** | **1, 2, 2** | **1, 7, 8** | **4, 8, 8** |
| 64 | 13,167 | 3.2 | 102.5 | 1, 2, 2 | 1, 7, 8 | 1, 7, 8 |
| 128 | 26,543 | 6.4 | | | | 1, 7, 8 |

The last column had 4 sequencers and no deposits. With 4 lanes the 2 hours were broken, and 11,394 withdrawals were reclaimed. No other run broke a promise. Those with reorgs
miss the file's limit of 3 on the p99, as they must, since each reorg takes 6 blocks away.

- **Spare lanes cost no bytes.** A batch is cut when it is full or a block ends, however many lanes are free, so there were 304 to 312 Payouts with anything from 6 to 64.
- **They tie up almost nothing**, and what operators were owed showed no trend.
- **They don't change the storm**, which is made of lots (derived).
- **They buy recovery.** After a reorg the backlog drains at what the lanes carry beyond the load. With under half as much again to spare, the median wait rose to 3 or 4 blocks.

So too few is a failure and too many is cheap. We stopped at 32 because a full block, with one deposit to two withdrawals, holds about 6,500 withdrawals. 64 did
recover faster at five times the peak's withdrawals, but in blocks that had no deposits in them. A bridge that expects such days should found itself with `--set lanes=64`, for 1.6 coins more.

Lanes and lots meet in one place: 31 lanes pay at most 15.5 lots' worth a block. That is 7,750 coins at 500, and 1,940 at 125, which is less than the 3,100 of five times the peak (derived).
