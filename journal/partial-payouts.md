# Partial Payouts, and a request with no deadline

## The problem

An offer costs nothing, and Quay can't tell one that will never be sent. Two rules still depended on offers.

- An offered batch couldn't be split, since its Payout might be sealed. So one false offer kept 0.6 coin behind 240 that no honest operator could afford, for 20 blocks ([K8](bugs/K8-an-offer-that-is-never-sent.md)).
- Admission had no limit while nobody paid, because a withdrawal was the only way onto the timeout path. Offers brought the limit back, so Quay had to guess which to believe ([K15](bugs/K15-admission-by-past-pace.md)).

## A Payout of a part

Once a batch is 4 blocks old, an offer may name a count, and pay only that many of its smallest withdrawals. It is one more rival for the same baton. The 0.6 coin is now paid in time.

| where the rest go | |
| --- | --- |
| Back to the queue when the part is buried | Simplest, but any cheat could cost a whole batch 6 blocks with one tiny Payout |
| A new batch as soon as the part is mined | A reorg must join the two again, and the new batch's attempts must come back if the part does |
| **They stay in the batch, payable from the part's baton** | Chosen. The part's txid fixes who is left, so the table `remainders` is true on every branch and no reorg touches it |

Only the last was built. A remainder is stored as a whole `Batch`, so operators, cheats and the code that builds transactions handle it as they do any other. When the part is buried, the batch's row
becomes its remainder. `Offer`, `Batch` and `Withdrawal` kept their layouts, so what a stored bridge has in flight needs no conversion, and the archive's leaves are the same.

Two things had to be refused.

- **The next batch in the lane may not spend a part's baton.** It would skip the rest, and its burial would pass for a rogue seal.
- **After a part is mined, no offer may name an earlier baton.** A funding lock ends when its baton is spent, so a cheat could move its lock there and then cycle Payouts without being barred.

### What a cheat gains

It can take a late lane's block with a Payout of one withdrawal. An operator that could pay more replaces a part that pays under twice the rate that is needed. We didn't make that multiple larger: a part that is
replaced costs its sender nothing, so a cheat could set the honest operator's fee. A block that is lost to such a part counts as missed, so the honest bid climbs as it does against a bribe.

### A part is as large as the whole

At first a part of one withdrawal was a seventeenth of a full Payout's size, and a rival must beat its fee rate. So 0.06 coin kept out a bid of a coin, and making a full batch late fell from about 1.3 coins to 0.2
([N611](bugs/N611-tiny-parts-in-the-last-blocks.md)). To bound that, each part after the second had to pay half of those who waited. A cheat could then use up the two, and shut a poor operator out ([N612](bugs/N612-two-tiny-parts-first.md)).

| option | why not |
| --- | --- |
| Two small parts for each operator | Four cheats could take every late block cheaply. |
| Approve small parts only early | A cheat holds one back for the last block. |
| Cap a part's fee rate | A poor operator could no longer outbid a small bribe, and a child or a bribe lifts a part past any cap. |
| Charge the difference on Quay | A child or a bribe avoids that too. |
| **Pad a part with an `OP_RETURN` to the size of the whole** | Chosen. Keeping a Payout out then costs its own fee, as it did before there were parts, and the limit of two is deleted. |

Only the last was built. An honest part of a full batch now costs about 0.001 coin at normal fees, where the smallest cost 0.00006 (derived), and takes as much of a block. Parts are made only for a late batch that somebody offered for and didn't pay.

The limit had also bounded how long parts could put off a Void, at ten blocks. Now no part of a reclaimed batch is approved.

### Deleted

The Void before a split, `split_by_size`, and the operator's code to ask for and send that Void. A cheat could use that Void to cost a late batch 6 more blocks. Splitting a batch with no offer stays, since it also lets the queue past.

## A request with no deadline

The limit now always applies. A user who is refused may sign a second kind of request, which has no limit and is outside promise 3. `first_offers` and `retried` are gone, and with them the 468 blocks for which
39 cheats could narrow the timeout path.

There can be any number of these, and a reclaimed one costs only Quay's fee. So they wait in a queue of their own, count towards no fee, and take a lane only while over half are free.

It is a new action and not a flag, so a program that doesn't know of it can't send it, and the audit sees from the signed request who gave up what. The simulation lost its excuse for late payouts behind a swollen queue.

## Checks

The simulation has two more cheats. `PayParts` pays late batches a withdrawal at a time, with bribes, and `OfferInVain` offers for everything with a coin that doesn't exist. In the search, half of the games
from 2,000 to 2,999 have cheats' partial Payouts and crowds with no deadline, forks included.

| planted bug | found by | how |
| --- | --- | --- |
| `pay-a-part-again` | the simulation, in its first seed | A withdrawal of 1.67 coins got 3.33 |
| `forget-what-follows-a-part` | the search, in game 2,007 | An honest operator stopped, for a seal that Quay no longer knew |

The simulation's first run of `PayParts` said that the honest operator had overpaid. Its bound counted missed blocks for one baton, and a part changes the baton, so it now follows them.
