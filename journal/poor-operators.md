# Sharing the work when every operator is poor

## The problem

`check/thin-operators` left hundreds of affordable withdrawals late ([N878](bugs/N878-late-batches-take-the-coins.md)). We set each block's wallets beside its Payouts and the operators' offers.
One operator sat on 15 coins for 12 blocks, while withdrawals of half a coin timed out.

A poor operator has about one coin, which funds one Payout a block. All of them asked to [split](splitting-a-batch.md) the same batch, and those that were refused raced for the winner's part.
A loser's coin stays locked until the winner is buried. It could fund another Payout at once, but it wasn't counted in sizing a split. So a loser could only enter more races, for ever smaller batches.

## The changes

Each row adds to the one above, from the third on. Each is one run on seed 1, on a shared machine whose load average was mostly 100 to 200 on 32 cores. The third row gave 277 on another seed, so differences of a few dozen may be noise.

| build | late with no excuse, of 867 | paid in time |
| --- | ---: | ---: |
| `bb0feab3` | 347 | not counted |
| `ce519b2e`, with less beside it | 291 | 366 |
| A split takes from every late batch that has no offer, and late withdrawals leave coins for those in time | 322 | 403 |
| Operators name different batches, hold their coins for their own split, and leave another's alone for 0.6 s | 125 | 417 |
| They leave any other operator's batch that long, while there is one to split | 100 | 389 |
| A coin that lost a race counts towards a split | **45** | 414 |

    cargo run --release -- bench scenarios/check/thin-operators.toml --set deposits_per_sweep=1

The third row is the only change to the state's rules, and showed no gain in the first column by itself. It is what lets operators name different batches and still get the smallest withdrawals.
It also opened [N920](bugs/N920-splits-that-merge.md). The later rows were not measured without it.
The waits and the holding of coins apply only to a wallet of under two full batches, and the waits end once a race has been open for 4 blocks.

## Options that were not built

| option | why not |
| --- | --- |
| New numbers for every batch that a split takes from | An offer on its way would be refused, and a cheat could do that to one batch many times in a block. They keep their numbers, and such an offer pays the rest. Its signatures no longer fit, so only its operator can send it |
| Take from batches under 4 blocks old too | A split's own batch is one of those, so each split would undo the last |
| Keep coins for smaller withdrawals in young batches, ahead of larger ones that are in time | Every operator would keep coins for the same ones, and hold more than many that it left unpaid |

## Wrong guesses

- **That it was a regression, caused by [spare lanes](spare-lanes.md).** The release fails too. The passes that the journal records are from before [K73](bugs/K73-audit-excuses-late-withdrawals.md), when the audit excused lateness unless one operator could pay the largest batch.
- **That late batches took the coins.** They can, in a test. But in the first 39 blocks of the run that we traced, late withdrawals got 0.7 coin.

## Blocks that a coin spent on something else

The scenario still failed, and runs on real processes are slow and noisy. So we played it in memory, with gifts in place of Takes, and printed what each coin did in each block.
A coin that had just come back often refilled the fee reserve, which was then fronted again. Or it was cut for two small batches that others paid, or raced for one with every other operator's coin.

These are withdrawals that were late with no excuse, by the audit's rule, of 9,000 in ten seeds. That copy was not kept. The first row already cuts a lone coin evenly once two batches wait for it.

| operators that are short of coins | late | paid in time |
| --- | ---: | ---: |
| as before | 1,271 | 4,063 |
| put off the refill while withdrawals outrun the wallet | 620 | 4,164 |
| and cut no coin while swamped | 539 | 4,145 |
| and drop a payment that lost a coin ([N2402](bugs/N2402-a-payment-that-lost-a-coin.md)) | 535 | 4,146 |
| and split first, and wait 0.6 s before any race, while swamped | 342 | 4,209 |
| **the same, with the stricter meaning of swamped** | 436 | 4,269 |

At first "swamped" meant that unoffered withdrawals add up to more than the wallet. A cheat could keep that true with young batches that it pays itself, and so stop every cut. It now means that one split can use half of the wallet at once.
Splitting first gained nothing by itself, and nor did the wait. We guess that the refill then took the coin.

The cost is that such an operator has one coin for fees, so it starts one claim at a time.

We had guessed that coins stood idle because they were locked to batches whose batons a reorg took. The listing that we read showed none.
