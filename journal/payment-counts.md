# Counting each account's payments

**The problem.** Quay proved a balance, but not what led to it. So lying indexers could hide two payments that cancel out, or pass a payment off as an adjustment ([U12](bugs/U12-hidden-payments-cancel-out.md)). A test showed it.
TypeScript's list could lose a payment while the honest indexer was away, and only noticed later ([U11](bugs/U11-a-liar-moves-the-cursor.md)).
Whatever cures this is written for both sides of every transfer, and later work aims at 140,000 transfers a second and a hundred million wallets.

**The decision.** An account's row counts its transfers in, its transfers out, its crossings' credits and debits, and its other credits. Every payment already has a proof of its own, so a list that proves as many as two rows differ by is whole.

## What goes in the row

Measured by `transfer_cost`, an example in `quay-state`: blocks of 2,000 transfers between wallets of which a few are far busier than the rest, with no signatures and no trie. It is the dev profile, on a shared 2.1 GHz Xeon with SHA instructions, under a load of 30 to 60.
The three builds ran in turn. Each figure is the median and the range of the runs' medians: eight runs with 400,000 wallets, and three with 5 million.

| option | µs a transfer, 400,000 wallets | 5 million | value stored, bytes | row in memory, bytes |
| --- | --- | --- | ---: | ---: |
| Nothing | 3.69 (2.72 to 4.17) | 4.39 (4.27 to 4.59) | 19 | 64 |
| **Four counts and a day** | 3.86 (3.37 to 4.15) | 4.77 (4.06 to 4.95) | 24 | 80 |
| A running hash ([the prototype](payment-counts-running-hash.patch)) | 4.79 (4.11 to 5.19) | 5.38 (4.46 to 6.08) | 51 | 96 |

The counts' time is within the noise, and the hash adds about 1 µs. The prototype hashes three times a transfer, the proposer's fee included, and a whole design could save one of those.
At a hundred million wallets the counts store 0.5 GB, and the hash 3.2 GB (derived). Once any account has been deleted, each new row's day takes two more bytes.

The hash has what counts lack: it needs no proofs, so it outlasts a committee, and it pins fees and adjustments too. But the indexer works its entries out by difference, and merges some, so it would have had to list every change in the order of execution.

These were reasoned:

| option | why not |
| --- | --- |
| A total of all credits | It pins the sums, so nothing is hidden. But a liar can still call a customer's deposit an adjustment. |
| One count of all changes | A liar lists an adjustment and a fee in place of two payments. |
| One count of all provable payments | A crossing's proof doesn't give its block on Quay, so a later one could stand in for a hidden transfer. And TypeScript would have to prove crossings to list transfers. |
| No count of other credits | A liar could make up an adjustment and a fee that cancel out. The count fits in the row's padding. |
| Counts in a table of their own, kept for good | Deleted accounts would be covered. But each transfer would write twice the rows, and [empty accounts](empty-accounts.md) would stay. |
| Each transfer's number in its outcome | A client could then check a list payment by payment, with no backlog in memory. But released programs take an outcome's number for a withdrawal's id, and the released stream client assumes that a transfer has none. We had begun on this when we read that code. |

## Details that the counts force

- **A counted payment must be proven.** Otherwise a liar withholds a proof, and lists a small transfer in place of a large one. So the feed now waits where it once took `proven: false` ([EX9](bugs/EX9-unproven-transfer-stops-the-feed.md)). `--trust-indexers` lets it go on. That gains a feed that survives the loss of every proof, and it is off because it brings the bug back.
- **A transfer of nothing** writes no row for its receiver, and must create none. It is not counted, so under rules 5 it is not listed for the receiver, and a client ignores one that a liar lists.
- **A deleted account loses its counts.** A new row takes the day by which every deleted account's requests had expired. All payments of an earlier life are dated before that day, and all of this one after it. So a payment's time must be proven too ([GF2](bugs/GF2-a-payments-time-is-unproven.md)).
- **An indexer merges two payments into one change** if an account lends to itself, or cancels a withdrawal in the block that made it. Those count twice.
- **Old rows** have no counts, and saved statements hold such rows, so the decoder takes a row that ends early. Counts start at zero with the upgrade, and with a refounding.
- **TypeScript's cursor** ends with the day and the count. An older cursor has none, so the client counts once from the first block of rules 5.

## What it deleted, and what it didn't

TypeScript's notes of absent indexers and `MissedPaymentsError` are gone, and a counted list needs only the first indexer that has it all. A gap that hides no payment no longer stops either client.

We had hoped to delete the service's choice among lists, and `proven: false`. Neither design allows that. A new feed of an upgraded bridge still reads blocks that nothing counts, and so does that of an account which may have been deleted.

## What is left

- Payments from before rules 5, from before an account's deletion, or of retired committees still need one honest indexer.
- How the rest of a span's change is split among fees and adjustments is the indexer's word. It can't add a credit to an account that had none.
- A liar can give a crossing another block within the span. It can also list one from after the span in place of one within it, but the counts then force the hidden one into a later span.
- TypeScript holds a backlog in memory until all of it is proven, and a call that fails starts again from its cursor.
- A count proves nothing of part of a list. So `history.transfers`, a wallet's stream, and `has_archive` before the last page ([K20](bugs/K20-lists-may-be-partial.md)) are as they were.
