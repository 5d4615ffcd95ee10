# Proven payments

**The problem.** `history.payments` yielded whatever an indexer said. The network file's indexers are strangers', so a shop that followed the first example
in the guide could be made to credit a payment that never happened, or one payment twice. The guide warned of it, and offered `prove`. An independent review found it by reading.

**The decision.** The client proves each payment, orders a block's payments by their requests' ids, and merges the lists of all indexers. Indexers keep the proofs for good.
`trustIndexers` turns the proofs off.

## Options

All reasoned.

| question | options | why |
| --- | --- | --- |
| Where a proof comes from | `/v1/requests/{id}` alone; a Merkle path stored with each transfer; **each block's outcomes and certified header, stored once** | Nodes keep a block for minutes under load. With only that, proving by default would have stopped a shop for good after a short outage. A path is some 400 bytes a transfer in a block of 2,000, and an outcome is 34. A block with a transfer also costs about 800 bytes for its header and votes. |
| Repeats | A set of ids in the client's storage; a cursor that lists its block's ids; **a block's payments in the order of their ids** | A proof gives the block, but not the place in it, so an indexer could renumber a payment to just past the cursor. A set in storage can't be committed with the shop's own database, and a list in the cursor has no bound. With an order that the client can check, the block and the last id are enough. |
| Payments that are left out | The first indexer that answers; **all of them, merged** | Nothing proves that a list is whole. Merged, one honest indexer that is up to date is enough. It costs a page from each, and up to 5 s for one that is silent. |
| A payment that nobody proves | Skip it; **throw** | Skipping would move the cursor past a true payment. |
| A cursor of the last release | Trust the indexer for that one block; **go on if it is at the block's end, and otherwise throw** | It doesn't say which of the block's payments were credited. A loop that ran to its end is always at a block's end. |

## Whole lists

Each source yields spans of blocks that it has whole, by each page's own `height` and `gaps`, since behind one URL every page may be another indexer's. The merged list moves over a block only if some span has it.

That leaves a liar who hides a payment while the honest indexer is away. These were reasoned:

| option | result |
| --- | --- |
| Sum the changes to a proven balance | The liar hides a debit too, or makes up an adjustment, which has no proof. |
| Quay counts each account's payments | A proof of wholeness, but one more row written for every transfer, kept for good, and nothing for old cursors. |
| Wait for every indexer | One stranger's dead indexer stops every shop. |
| **Note absent indexers in the cursor** | Chosen. Every payment that was given is proven, so a count is enough: an indexer that returns and proves more has shown a loss. It can't say which were given, so the caller lists them again. |

*Under rules 5 Quay [counts payments](payment-counts.md) after all, in the row that a transfer writes anyway, and the notes in the cursor are gone.*

## Wrong guesses

- That turning `prove` on was the fix. It returned false for a nonce over 2^53, which JSON rounds, so any payer could have stopped a shop with one unit. Such a transfer now has `exact_nonce`.
- That a proven payment can't be repeated. It can, under another block's height, so the proof's height is checked too.

## What is left

- A proof lasts only while its signers sit. After that, and for blocks that an indexer copied or recorded before this release, only a node that still has the block can prove a payment.
- In a block that no honest indexer has, a dishonest one can still hide a payment.
- The first eight payments of a block take a call each, in turn, and [one more proves the rest](wallet-timings.md).
