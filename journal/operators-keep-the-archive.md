# Every operator keeps the archive

**The problem.** Only indexers kept a crossing for more than 12 blocks after its end, and a bridge could be founded with none ([U14](bugs/U14-no-indexer-no-history.md)). A lookup that one indexer's damaged key had hidden found nothing ([N13](bugs/N13-damaged-term-hides-a-payment.md)).
Forty operators do whatever one does, and a crossing takes 14.5 ms of CPU over all nodes. So we allowed the archive about 0.2 ms, or 5 µs an operator.

**The decision.** Each operator writes pages of leaves to an SQLite file of its own, and serves the same calls for crossings as an indexer. Clients ask indexers first, and then operators.

## Where the leaves go

Measured by `archive_cost`, an example in `indexer`: 450,000 withdrawals of 400,000 wallets, 1,500 to a write. It is the dev profile, on a shared 2.1 GHz Xeon under a load of 30 to 120. CPU is user and system time.

| option | CPU a crossing, µs | for forty, ms | bytes a crossing | a lookup and a list |
| --- | ---: | ---: | ---: | ---: |
| The indexer's tables, with the writes batched | 41 to 43 | 1.7 | 301 | Not measured |
| Pages, with postings in the usual encoding, 4 KiB database pages and glibc's allocator | 10.3 | 0.41 | 200 | 11 to 21 ms |
| Postings of fixed width, and 16 KiB database pages | 6.6 | 0.26 | 275 | 5.7 ms |
| **The same, with the nodes' allocator** | 6.1 to 6.6 | 0.25 | 259 | 3.7 to 5.6 ms |

That is a little over the allowance, and a release build was not measured. A write costs about 1 ms by itself, so 15 crossings to a write cost 76 µs each, but then there are few. There is at most one write a second, unless a reader asks.

These were reasoned:

| option | why not |
| --- | --- |
| `store`, as for an operator's other files | It checks the whole file at each start, and copies it into memory when the disk fails. The archive grows by some 24 GB a year at the peak. |
| A file that is only appended to, served to indexers alone | Cheapest, but with no indexer no wallet could find its own crossing. |
| Building an index at the first question | Any stranger could make all forty pay for it. |

A B-tree by account rewrites a random page for each leaf, and that is what makes the indexer's tables dear. So postings wait in one row for each write, and every 32,768 leaves they are dealt into 512 buckets. A lookup reads one bucket, which is 7 MB after a year of the peak (derived).

## How the leaves get there

| option | result |
| --- | --- |
| Polling the newest state | A replica that catches up takes 64 runs at once, so rows come and go between two polls. After an outage of all operators, nobody would have those. |
| Writing before the replica takes the block, as an indexer does | A failing disk would stop the operator. |
| **Each block's new leaves go into a queue in memory, which a task writes** | Nothing waits. What a kill loses is in the state for 12 blocks. The queue holds 65,536 leaves, and other operators fill any gap. |

Both the queue and the store read only the rows `archive` and `finished`, and those of the crossings that `finished` names. So an operator that gets only the bridge's changed rows can feed them too.

An archive whose peaks differ from Quay's is of a lost side or of an earlier bridge. The file is renamed, and the operator starts again from the others.

## Whom clients ask

The network file already lists the operators, after the sequencers, so no file changes. The Rust clients ask every operator for a crossing that no indexer proves, and wait 2 s in the wallet. TypeScript draws three for each question, since a web wallet polls for deposits that are not mined yet, and each "no" is true then.

## Wrong guesses

- That comparing the peaks before and after a batch shows a rival archive. A test put three false leaves under the start of a true batch, and neither end met them. The peaks at each seam between old and new leaves are compared.

## What is left

- Operators have no leaves from before rules 5, and don't ask indexers for them.
- An operator can't prove a leaf from before a gap that nobody can fill, since the leaf's path crosses the gap. An indexer can, by older certified peaks.
- A damaged page is found when it is read, and fetched again. A damaged node or posting only hides leaves at that operator. Nothing scrubs the file.
- Clients don't learn the URLs of operators that joined after their network file was written.
