# Claims and Sweeps that never end

## The problem

Quay refuses to replace a sequencer if a lot would then have too few of its seal's keys. So a fourth of twelve can go only when every older lot has been rolled or taken. [A review](reviews-of-the-cures.md#rolls-seeds-and-bonds)
showed that one operator could stop that for good: it paid for a lot of 0.001 coin, and never took it. Nobody else could claim or roll that lot. A signed Sweep whose deposit a reorg had taken did the same, with no cheat.

## A claim

All reasoned.

| option | why, or why not |
| --- | --- |
| Write the lot off once its seal has gone | An honest operator that was away for a week would lose what it had paid. |
| Cancel the claim, and give back the credit | The claimant may hold a sealed Release and Take, and could then have both. |
| Do either only for small lots | A large lot costs the cheat only the wait, since it can take it later. |
| **Free the lot, and let the old claim stand beside a new one** | Chosen. Both have paid, the lot can be spent once, and the loser is repaid on Quay, as when a roll beats a claim. |

A claim on a lot under an earlier seal *lapses* a week after it was made, or after the replacement if that is later. It moves to `lapsed_claims`, and the lot can be rolled or claimed like any other.
Quay goes on watching its gate, ticket and receipts, and operators count it as approved. Otherwise its Release would look like a rogue seal, and stop them all.

It still gets its seals, so an operator that comes back can finish it, or has its credit back if the lot has gone. At first it got none, and a review showed that cheats could then leave the lot alone, and that credit with it.
We tried giving a lot that stayed free back to its old claim, but that either kept an honest operator waiting a week or let a cheat hold the lot for good.

    cargo test --release -p operator --test audit turnover::

## A Sweep

Nothing can beat the Sweep of a deposit that is not on the chain, and Quay can't tell whether that deposit could come back.

| option | why, or why not |
| --- | --- |
| Watch the deposit's inputs for a double spend | Its owner need never make one, and a reorg can take its parents too. |
| Sign only for buried deposits | Every deposit would take 6 blocks longer. |
| Stop counting it, and mint if it comes back | Quay would owe coins that nobody can claim from the vault. Its maker could withdraw them from other lots, for nothing. |
| Stop counting it after a week, and don't mint once its seal has gone | Built in `38d6c44`, and taken out. A depositor whose payment stayed unmined for a week could lose it, after as few as one replacement, and a review found a way to make Quay insolvent with it. |
| **Go on counting it** | Chosen at first. It can cost time, but no coins. [The Unsweep](unsweep.md) has since replaced it. |

## What is left

- Each operator can claim a lot once, and each has half as long as the last, so cheats can hold it for three weeks ([K28](bugs/K28-unfinished-claims.md)).
- The audit's books don't know of lapsed claims. No scenario runs for a week of blocks.
