# The history

**The problem.** An indexer kept only finished crossings, with no times. Transfers, claims and Challenges were kept by nobody, nothing could be found by its txid,
and an exchange had to read every block to learn who had paid it. [The guide](../docs/guides/history.md) says what there is now.

**The decision.** The history is a log that is only added to. A block's entries follow from that block and the state before it, and are numbered by their place in it.
One inverted index leads from any name to entries, and a reader folds a thing's entries into its present state.

So every indexer writes the same rows, in whatever order it gets the blocks. A kill needs no repair, a reorg is one more entry, a gap is filled by inserting,
a cursor is good at any indexer, and a webhook is a place in the log.

## Options

All reasoned.

| choice | options | why |
| --- | --- | --- |
| The tables | A row for each crossing, updated; **a log and an inverted index** | Updates depend on order, so a gap filled late would need merging, and webhooks would need a second, outgoing table. The cost: about three entries a crossing, and bodies that SQL can't read. |
| Where entries come from | The block's events; **the difference between two states** | No event tells of a reorg, a mined Sweep or a mined payout. Adding some would cost every node. A difference is taken only by an indexer. |
| When the database is down | Go on, and leave a gap; **stop following** | A transfer is in no later state. The sequencers keep blocks far longer than a restart takes. |
| Filling a gap | Keep every block in the index; **execute again from the genesis if some node can, else take a named indexer's word** | Whole blocks hold signatures and graphs, and replaying years of them is slow. A relay with a large `history_bytes` is that option for whoever wants it. |
| Challenges | Add them to Quay's facts; fetch Keelchain's block before each write; **a reader that follows the log** | Quay needs no Challenge, and a Keelchain node that is down must not hold up payments. |
| Two databases | Generic code; two copies; **sqlx's `Any` driver** | The schemas differ in two phrases. Its query builder writes `?`, which PostgreSQL refuses, so we number the parameters. |
| Waits | In seconds; **in Keelchain blocks** | A finished row has both heights, so a total needs no earlier entry, which may be in a gap. Each item has its real times. |
| Who names a webhook's URL | Any account's owner, with filters against internal addresses; **the configuration** | No filter to get wrong. An exchange should run its own indexer anyway, since a webhook has no proof. |
| Their order | In parallel, with a limit on tries; **one at a time, for ever** | Nothing is dropped, and the state is one number. The cost: a receiver that takes 100 ms gets 10 events a second. |
| A memo's price | Free; **1/128 of the fee a byte** | A bare transfer is about 128 bytes, so a block costs as much to fill either way. |
| The API's page | Swagger UI or Scalar; **HTML with no script** | It is served from the origin that holds the wallet's keys. |

## Keeping up

All measured, one run each, on one 8-core AMD EPYC. "The peak" is `scenarios/peak.toml`'s: 500 deposits, 1,000 withdrawals and 2,000 transfers every 2 s, which is 300 times the brief's in real time.

A plain relay with a large `history_bytes` kept 150 blocks of `scenarios/long-peak.toml`, which is 300 s of the peak. Then a new node followed it from the genesis, with no Keelchain node.

| the follower | took | times the peak | on disk |
| --- | ---: | ---: | ---: |
| a relay with no index | 21 s | 14.5 | |
| SQLite | 45 s | 6.7 | 456 MiB |
| PostgreSQL 15 on the same machine, at first | 68 s | 4.4 | 588 MiB |
| with 512 rows a statement, and no `ON CONFLICT` where no repeat can come | 45 s | 6.7 | |

Both had the same 74,513 deposits and 149,919 withdrawals as Quay's archive, and 300,175 transfers. That is about 2 KB a crossing with its share of transfers, or 170 GB a year at the brief's standing peak (derived).

**It needs a core to itself for that**, since it executes and then writes, in turn. Beside a whole bridge at five times the peak and a second benchmark, with all 8 cores busy, it got three quarters of one.
It fell 23 s behind in 160 s, and caught up afterwards.

**Beside `five-times-peak.toml` itself**, on ten machines at `eb9d1f1`, an indexer with SQLite on an eleventh kept up. Sampled every 4 s, it was at most 12 Quay blocks behind, about 3 s, and level again as soon as the load ended.
It held 449,936 crossings, with no gap. Its lag was still growing in the last half minute, so this is about SQLite's limit at 2-second blocks. That run [missed two of its own limits](runs/several-machines.md#after-load-shedding).

A node with no index runs none of this: its `Recorder` is empty, and it has no history routes (reasoned).

## Ten million crossings

`cargo run --release -p quay-api --example history -- URL` makes up 10 million crossings and 13 million transfers among 400,000 accounts. Then two clients ask for random ones over HTTP on loopback for a minute,
while more are written at five times the peak. It writes no leaves of the archive and executes nothing. The machine has 32 GiB. PostgreSQL had `shared_buffers=8GB`.

| ms, median and p99 | SQLite | PostgreSQL |
| --- | ---: | ---: |
| Search by txid | 4.0, 12.6 | 5.4, 18.0 |
| Search by request | 3.2, 10.7 | 4.3, 13.3 |
| Search by number | 2.8, 9.1 | 3.9, 12.3 |
| A deposit | 2.5, 9.9 | 3.3, 9.9 |
| A withdrawal | 2.5, 9.8 | 3.4, 10.7 |
| A payout's first 25 withdrawals | 3.1, 12.1 | 3.5, 10.2 |
| An address | 3.5, 26.2 | 4.4, 20.4 |
| An account | 3.2, 13.7 | 4.2, 14.1 |
| 100 items from anywhere in the busiest account | 7.6, **36.6** | 7.8, **24.1** |
| A block | 1.8, 7.9 | 2.3, 6.8 |
| The newest crossings | 2.2, 7.0 | 2.9, 8.3 |
| Totals of 400 hours | 3.2, 9.1 | 2.3, 5.5 |
| The slowest of all calls | 526 | 32 |
| On disk, GB | 10 | 22 |

**At this size SQLite wrote only 4.1 times the peak**, and 3.8 in a second run. Each request's id, txid and quiet account lands on a page of its own in the inverted index, and the disk took about 140 MB a second.
PostgreSQL kept up, and was never over 0.1 s behind. A real indexer also writes the archive and executes, so it would be slower. Even so, five times the brief's peak in real time needs under a hundredth of either speed (derived).

## What we found on the way

- **The test that kills an indexer passed with a planted bug** that ignored a failed write. PostgreSQL came back before a write had given up waiting for it. `while_its_database_refuses_writes_…` fails with that bug.
- **A webhook's place was saved only once in 1,024 entries.** On a busy machine that test took four times as long, because a relay that kept being killed kept starting again. It is now saved every 50 ms.
- **A client of many nodes believes the many**, so a rebuild could have taken their "pruned" for the answer, though one node had every block. Each is now asked by itself.
- **A claim that had lapsed was shown as cancelled**, though it can still take its lot.

## What is left

- A webhook and a copied history have no proof. [Listed payments do](proven-payments.md).
- Deposits that nobody sweeps are kept for good like any other, and dust is cheap.
- The tests kill processes and PostgreSQL, and cut no power.
- A webhook goes on after 410, where Standard Webhooks would switch it off: that would drop payments for one wrong answer. `Retry-After` is read only as seconds.
