# Rationing small lots

## The problem

Quay planned a Sweep as soon as it knew of a deposit. With 2-second Keelchain blocks that is harmless. Ten minutes hold thousands of Quay's blocks, and an independent
review opened one paid address in each: 1,000 lots of 0.001 coin, which tied up 61.7 coins of seeds for 0.018 coin in fees. Those lots also took all of Quay's seeds. A roll
needs spare ones, and only a roll would have freed them, so a leaver was still tied by 268 lots after 200 blocks.

## How many lots

| option | why not |
| --- | --- |
| One small pool for each Keelchain block | Any honest address that is opened just after its payment is mined would wait a block |
| A pool under some fixed size waits | A stranger with that much for each lot makes as many as before, and gets its coins back as a mint |
| **Each small pool of a block must hold 8 times more than the last had to** | Chosen |

The bars are 0.001, 0.008, 0.064, 0.5, 4, 33 and 250 coins. So a block makes six lots at most that hold under 250 coins and fewer than 250 deposits, however rich the stranger. Full pools, rolls and pools that are
planned again aren't counted or held. A deposit whose address was open in time is in the block's first pool, and waits for nothing. One that is held joins the next block's first, so the most that a stranger
can cost a latecomer is one block.

The review's 1,000 payments now make 3 lots, with 0.17 coin of seeds. Its leaver is tied by 27 lots, and by none 200 blocks later.

The count is read from the plans of that height, so it needs no row of its own.

## Which lots get an Escape

| lot, in coins | gets one of Quay's seeds |
| --- | --- |
| under 1.95 | never. These are gathered, 16 or more at a time, and the new lot is judged afresh |
| up to 62.5 | while Quay has more than 8 |
| larger, or a roll of lots that had one | while it has any |

The first row alone passed the review's test, but lots of 2 coins would have done the same harm, and nothing gathers those. Hence the reserve. Operators' gifts still stop at 8 seeds for each 500 coins
in the vault, except that they refill the reserve with the smallest tree. Only large lots and rolls can make that necessary.

The price is that a bridge with little traffic has up to 15 small lots with no Escape, and more while gathering is refused. If every operator goes, their worth stays as coins on Quay.
