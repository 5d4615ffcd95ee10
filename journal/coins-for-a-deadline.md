# An operator that has the coins pays

## The problem

A Payout had a deadline, and everything that stood between a wallet and a Payout had none. Splitting and joining went by the wallet's shape alone, at a rate that waits out spikes.
Our tests' operators were rich, so nothing ever stood between.

## The rule

Each step records the batches that it would have offered for but for coins, with the going rate that their Payouts believed. `shortfall.rs` acts on that list alone:

- a payment to itself pays that rate ([BC2](bugs/BC2-rising-fees-freeze-the-float.md)), and gives up its outputs if they would take it over its ceiling;
- free coins are joined if together they pay more of such a batch than eight can ([BC4](bugs/BC4-more-than-eight-coins.md)).

An operator that lacks no coins has an empty list, and does and pays what it did before.

At first the list also had batches whose going rate was over the operator's ceiling for a Payout. In simulated seed 7718 an operator then paid 0.33 coin to free coins that it could not have used.

## Options that were not built

| option | why not |
| --- | --- |
| One bidder for every transaction | Releases, Takes and Challenges have other deadlines and other stakes, and had none of these bugs |
| Payments to itself always pay the going rate | One block of Challenges would cost every operator half a coin |
| Always keep the wallet in eight coins or fewer | A rich wallet needs one for each lane |
| Always keep a poor wallet in several pieces | Each large Payout joins them, and each split then holds the whole float for a block. It cuts only [behind a node that lags](bugs/BC10-one-coin-behind-a-lagging-node.md) |
| Late batches always go last | After an outage, a stream of new batches could keep an operator with few UTXOs from the old ones for good. They [yield](bugs/BC13-no-deadline-goes-first.md) only if the wallet can't pay all |

## The simulation

`--hard-times` draws lots of 2.5 to 25 coins, wallets of 312 to 875 in up to 80 pieces, and fees that start at 25 to 40 times normal and stay, or rise to 255. Its runs last until no credit covers a lot.
Of the 40 seeds that CI runs, 3 fail with BC2's fix taken out, 1 with BC4's, and 7 with BC8's. With wallets of 2,000 none found BC8, since the credit was cashed before the run's end.

Its first form also drew bridges whose full lot is 4 coins, and 7 seeds of 100 failed. Each had wallets of 2.5 coins, where a full batch is 2 and the fee reserve 0.4. We take that for what is left of [N878](bugs/N878-late-batches-take-the-coins.md), from one trace, and the draw keeps to production's sizes.

Seed 121 joined 64 coins for 0.12 coin at a lasting 255 times normal. That is inside the documented ceiling, but the books allowed 0.1, having never seen more than ten times. They now allow a payment to itself the rate that has lasted, and the newest if high fees have lasted and a batch waits, as in seed 220.

The other 399 of the first 400 seeds passed before that last change, and so did ordinary seeds 200 to 499. Nodes that lag, fork or have no fee estimate [came later](simulated-nodes.md).
