# Exact books

## The problem

Independent tests found eight wrong answers in [the books](books.md). They had three causes.

1. **Two figures were whatever was left over.** A transaction's fee was the key's net loss less the cases that we had listed, and the owner's money on Quay was the capital less all else. So each case that we had not thought of became a miner's fee, even a positive one, or the owner's money.
2. **Quay's tallies had no dates,** and some things had no tally.
3. **One figure was a guess:** whether a Payout's last output is change.

## Postings that balance

Each input and output now gets an item, and the miner's fee is the difference of their sums, as the miner sees it. What has no known meaning goes under *Not explained*, a fourth part of the statement that is neither profit nor funding.
The same part gets any difference between the credit that buried Payouts state and what Quay says it credited.
The owner's money on Quay is still a remainder. But every place where Quay changes a balance or a bond is now either tallied or the owner's doing.

## After a refounding

| option | why, or why not |
| --- | --- |
| Open new books at the cut-off | The old bridge's profit would vanish, and no node is left to show it. |
| Put the old bridge's scripts and tallies in the new genesis | Exact, but the ceremony would have to carry every old roster for a report's sake. |
| **Know Payouts and Claims by their stamps** | Chosen. The old bridge's other upkeep can't be told from a payment by the owner, so both are shown as not explained. |

## Dates for what happens on Quay

| option | why, or why not |
| --- | --- |
| Ask an indexer | Operators and lenders have none configured, and it could leave lines out. |
| Follow each receipt's credit on Keelchain | It dates a Cash, but not a Release whose lot was lost, a bond, or anything of a lender's. |
| A row for each change | A lender would add millions a year to every node's state. |
| **A row for each rare change, and one a day for each frequent kind** | Chosen: the table `dated_tallies`. A busy lender adds 1,500 to 3,000 small rows a year (reasoned). |

Only operators, and accounts that have advanced a deposit, get such rows. Otherwise one refused offer would buy any account rows that are kept for good.

## Change or withdrawal

A mark in the Payout would change the ids of those that are approved across an upgrade. Refusing a Payout that ends with a withdrawal to its payer could hold up a batch. So Quay notes the size of just those batches, in `payouts_to_payer`, and an unburied Payout's batch is still in the state.

## What it cost

- One more call to Keelchain for each Payout, Release and bump, when its block is first read.
- Two tables in Quay, and two scans of the operators' rows for each transfer. Neither was measured.
- An entry's `txid` may be null.

## What is left

Rules 3 kept none of this. For that time, changes on Quay have no date, the owner's fees count as taken out, and a Payout's last output is still guessed at. A bond lost on a bridge that was since refounded counts as moved on Quay.
The simulation doesn't compare the books with its own accounts, since they read Keelchain over RPC. The audit does, on real processes: all 337 statements of a run of `bin/ferry/tests/books.toml` agreed with it.

## Wrong guesses

- Our first fix spread both bridges' profit over the new bridge's age alone, so the yearly rate was still too large. Reading the rerun's output showed that.
- The report took N941 for OT11. They are different bugs.
- We thought that the audit's agreement to the unit showed the books right. It had been written to count batons and migration fees the same wrong way.
