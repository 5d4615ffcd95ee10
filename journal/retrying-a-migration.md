# Retrying a migration

## The problem

A migration that was not mined in two blocks rested its lots for 24, and the next began again at 1.25 times the going rate. So one small bribe every 27 blocks kept a lot from a new Escape
([N881](bugs/N881-every-escape-vetoed.md)), and kept operators paying fees ([N882](bugs/N882-a-migration-that-never-ends.md)). Two simulated seeds showed it.

## The options

Only the last was built. The others were rejected by reasoning.

| option | why, or why not |
| --- | --- |
| No rest after an unmined migration | A migrating lot can't be claimed or escape, so a briber could hold it that way instead. |
| Retry with the same fee, as a deposit is retried | Any operator can supply the fee. A cheat's can be in its last block, or too small to pay more, and then there is no retry. |
| Rest after a number of tries | A plan is forgotten once its fee is spent, so old fees keep the count low. A counter of its own would change the lot's row. |
| **The rate follows the lots, which rest only after the highest** | Chosen. A lot already lists its signed migrations, so no row changes. |

The rates are a deposit's: 1.25, 1.87, 2.81 and 4 times the going rate. At a steady going rate, lots whose migrations are all left out are held for 8 blocks and free for 24.

## Why two signed migrations are safe

Both spend the same lot, so Keelchain takes one at most. Nothing is minted or removed until a Sweep is buried, and removing a lot discards every other plan that names it.
A migration that lost a signer already left such rivals. `the_books_follow_whichever_is_buried_after_a_reorg_swaps_them` has each of two win, with one fee and with two, at each depth from 1 to 5.

## Who coordinates

A cheat that proposed each Keelchain block got every migration ([N877](bugs/N877-the-same-lazy-coordinator.md)). The first idea was to choose the coordinator that failed longest ago.
But one that has accused the lots' signers is given no plan, so it never fails and would stay first for good. Taking turns by height is no better, since a cheat chooses when its plan fails.
So once the proposer has ever failed a plan, the hash of Keelchain's tip draws the coordinator. The draw may fall on one that is down and not yet suspended, which costs those lots one rest.

## What is left

- A briber that outbids all four rates, every 32 blocks, still stops a lot's migration. It must make good 5.9 times the going fee a round, where 0.25 was enough (derived).
  Cheating signers or coordinators can use up the lower rates for nothing, which leaves 3.
- A fee pays for 4,000 vbytes at the highest rate, so a retried rescue moves fewer lots. If the first try took nearly all of its fee and is still in the mempool, the second can't replace it (by reading).
