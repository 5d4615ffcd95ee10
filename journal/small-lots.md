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

## Gathering

Rationing bounds how fast small lots come, and not how many stay. In an independent test a young bridge made 567 lots of 15 coins in 20 days. Only those under 1.95 coins were gathered, and only 16 with the same signers.

| option | why, or why not |
| --- | --- |
| A Sweep of deposits also spends a small lot | That Sweep has no due date or Unsweep, and depositors would pay 365 vbytes for the lot whenever an old signer is away. |
| Gather any 16 lots of under half the largest | At the peak it would sign again lots that claims are about to use up. |
| **Gather them once they are 16, and a sixteenth of the vault's lots** | Chosen. A vault of 4,000 lots is left alone until 250 are small. Lots under 1.95 coins are still gathered at 16, since nobody claims those. |

A migration spends lots of one covenant, and with someone always absent few lots share one. So small lots are counted across covenants, and one that has no like moves alone to the present signers, where it meets others.
In a test, 16 lots with 16 sets of signers became one. Letting a migration spend several covenants would save those rounds, but changes what signers derive.

Our first version had only the rule for half lots. An existing test of a large vault then showed that it would leave 249 tiny ones for good, each with a stake of 0.018 coin.
