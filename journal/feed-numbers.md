# The feed's numbers

**The problem.** A back end keeps one number as its place in the feed, and takes it to whichever copy of the service is up. Entries were numbered one by one, fees and adjustments too, and those rest on an indexer's word.
A review noticed that an adjustment of nothing made one copy's numbers leap. A test then showed a worse case: an indexer that split a fee in two moved every later number by one. After a failover the back end would have skipped a credit, or taken one twice ([HW1](bugs/HW1-an-indexer-shifts-the-numbers.md)).

An indexer can choose how many fees and adjustments there are, the order within a block, and a crossing's block. It can't choose the set of payments between two certified balances, or a transfer's block.

## Options

None but the last was built.

| | Why not |
| --- | --- |
| Refuse an adjustment of nothing | It cures one lie of four. It is done too. |
| A cursor that names its entry | It protects only back ends that are rewritten. |
| Numbers from the block's height | At 20 blocks a second, 53 bits last under two years. A crossing's height is not proven either. |
| Count one by one, and append a hash of all entries so far | Every lie gives 422, for good. A liar that splits two fees has 10,000 tries at matching the hash, and no secret is known to every copy. |
| Ask every indexer, and stop if they differ | One liar stops the feed. |
| A running hash of crossings and fees in Quay's state | The whole cure, and off the transfers' path. It changes the rules and every checkpoint, and indexers merge changes that it would hash apart. |
| **A range of numbers for each payment, and a checksum of the set of payments** | Chosen. |

## The design

From rules 5 on, a payment's number is the next multiple of a million, plus a checksum under 500,000 of all payments so far. A fee or an adjustment takes the next number.

- Quay counts payments, so no number of made-up fees moves one.
- The checksum is a sum, so it doesn't depend on order. A crossing that is listed too late changes only the numbers between its two places. Other copies refuse those, and all agree again afterwards.
- Blocks from before rules 5 keep the numbers that releases gave. There the feed now prefers the list with fewer unproven entries, so one honest indexer is enough against a split fee.

## What is left

- A liar can make two copies differ in their fees between two payments. A back end that fails over just there is off by those fees, which its next statement shows.
- A liar with some twenty crossings to move, in a stretch that a copy is catching up on, can search for an order whose checksum matches at one place. It must know where the back end will fail over. The running hash would end that.
- Over 500,000 fees and adjustments in a row spill into the next range.
