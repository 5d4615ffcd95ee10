# The state store, again: in place, on disk, or in arenas

**The state stays in memory, and its versions stay immutable. The trie's nodes are appended to arenas, and [accounts are kept in sorted layers](accounts-in-layers.md).**
Roots, proofs and files are the same as before. [The first choice](state-store.md) has the requirements.

## The problem

With shipped settings all 52 members keep a trie. In a profile of the peak at `49b3e7b2`, the trie was 14% of all CPU, and its hashing only 2.3%.
Each changed branch was copied behind a new `Arc`, which counted a reference on its *unchanged* child, and the drop counted it down again.
That child is always cold: 64 processes share one cache. Freeing alone (3.0%) cost more than hashing.

## What was built

`examples/state_stores` executes transfers under Quay's rules, and replays the rows that they wrote into each store: read the old row, write the new one, give the root,
and confirm two blocks behind, as a sequencer does. It then proves the last block's accounts at the confirmed block, and checks the proofs. All stores gave the same roots.

| store | what it is |
| --- | --- |
| Before | `imbl`'s B-tree, and a trie of `Arc`s |
| In place | A hash map, an array of hashes, and an undo log for each unconfirmed block. It is that design's floor: it has no locks, ranges, uneven paths or old states |
| NOMT 1.0.5 | Rows and trie on disk, with an overlay for each unconfirmed block, one commit a block, and its default caches of 512 MiB |
| **Arenas and layers** | Below |

The two losers are in the commit "Compare three state stores on the writes of real transfers". They were then removed, since NOMT brings a dozen more crates into every check.

Blocks had 2,000 transfers, which write 2,400 to 4,000 rows, and runs had 60 or 100 blocks. Each figure is of one run, on an EPYC with AVX-512 that other work had filled several times over.
One store's CPU varied by up to 80% between runs, so trust only the large ratios. The last row was run later than the others, with 16 shards.

| CPU a written row, µs: Zipf, uniform | 400,000 accounts | 4,000,000 | 10,000,000 | a proof, µs | bytes written a row |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 9.4, 9.6 | 19, 15 | 16, 18 | 4 to 7 | none |
| In place | 2.1, 2.4 | 2.9, 2.5 | 2.9, 3.4 | 4 to 13 | none |
| NOMT | 44, 42 | 64, 59 | 84, 96 | 10 to 27 | 5,600 to 12,000 |
| **Arenas and layers** | 3.3 to 6.1, 4.1 | 3.9, 4.5 | 5.7 to 7.7, 5.4 | 3 to 5 | none |

| resident MiB, and seconds to start | 400,000 accounts | 4,000,000 | 10,000,000 |
| --- | ---: | ---: | ---: |
| Before | 116, 0.4 | 754, 6 to 8 | 1,775, 16 |
| In place, with no effort spent on either | 236, 0.3 | 971, 6 to 8 | 2,025, 16 to 20 |
| NOMT | 321, 0.04 | 613, 0.05 | 883, 0.05 |
| **Arenas and layers** | 195, 0.2 | 1,015, 2 | 1,750 to 1,887, 5 to 8 |

NOMT syncs its files at each commit, on top of the block log's sync; we didn't count the calls. The others add only their checkpoints, which never write more than the log does.

## The choice

**NOMT wins on memory and on starting, and loses on all that we lack.** A row costs it five times the CPU of what we had. The peak writes some 7,500 rows a second, so each of 52 nodes would
spend a third of a core and write 50 MB a second, and five times the peak is out of reach (derived). Fewer, larger commits would save on the upper pages only, since each cold row has a leaf page of its own (reasoned, not tried).
It also keeps no state older than its last commit, which a snapshot's download needs, and it needs threads and `io_uring`, which the simulation can't give it.
At the real pace of Keelchain its CPU would not matter, so it is the way to go if the state ever outgrows memory.

**Changing in place is the quickest, but the figure leaves out what the product needs.** A proof would wait while a block is applied. A fork would roll back first.
A checkpoint, a download or a hung task that holds an old state would keep every later undo log, with no bound. And `get` could no longer lend a row.

**Appending gets most of that gain and changes no caller.** The trie has 64 shards. Each keeps its branches and rows in two `Vec`s that all its versions share, and a version is an index into them.

- A block appends the nodes that it changes. Nothing is counted or freed, and the writes are sequential.
- When an arena is full, the block copies its own version into a new one. The old arena goes with its last version, so a held state costs one copy at most, as before.
- Before the changes, all their paths are walked down in step, so that the cache misses overlap.
- A write opens its bucket along its path, so the next write to a busy row hashes one leaf and not eight. Compaction closes buckets again.
- Nodes are hashed by their height above the leaves, not by their depth, which fills more of the sixteen lanes.

`tree/tests.rs` has three threads fork, compact and drop versions at random, and compares each version, old ones too, with a plain map and with the root that `nomt-core` computes from nothing.

## What each change gains

| change | before | after | how it was measured |
| --- | ---: | ---: | --- |
| Arenas | 7.8 µs a row | 5.8 | The example, 400,000 accounts, Zipf, builds run in turn. In place took 1.7 then |
| Accounts in layers | 5.8 | 3.3 | The same |
| 64 shards, not 16 | 1,102 MiB | 929 | The example, 4,000,000 accounts, side by side. It was no slower |
| The trie is built in the lists that become its arenas, and accounts are appended as they load | 16 s to start | 5 to 8 | The example, 10,000,000 accounts |
| A checkpoint and the genesis are decoded with no copies, and a replay hashes its writes in batches | | | Not timed by itself |
| A large block's outcomes and body are hashed beside its state | | | Not timed by itself |

A cluster of 4 sequencers and 12 operators played 14 blocks of the peak on 12 cores of the shared machine, under `perf`. The new build had 16 shards, and other changes too, so only these rows are the store's.

| CPU seconds, of 147 for all processes before | `49b3e7b2`, one run | after, two runs |
| --- | ---: | ---: |
| The trie, less page faults | 17.8 | 9.3, 9.6 |
| The tables, less page faults. This includes operators' fewer passes over the lots | 11.1 | 7.0, 7.1 |
| Page faults in the trie | 0.9 | 2.8, 3.0 |
| Starting, less page faults | 4.4 | 4.5, 4.8 |
| The largest operator, MiB | 320 | 432, 436 |
| The largest sequencer, MiB | 430 | 527, 562 |

## What is left

Dead nodes' places are [now reused](reusing-trie-nodes.md), so compaction is rarer.

[Ten million wallets](ten-million-wallets.md) has since taken up the first two of these.

**Memory rose, and the aim of 1.5 GiB with 10 million wallets is missed.** A row takes 82 bytes in the trie, about 35 more of room to append, and 58 in its table (derived).
The allocator also keeps a compacted arena for some seconds: with no such delay, 4,000,000 accounts took 704 MiB in place of 1,015.
The way to the aim is to stop keeping each account twice. Compaction could leave, for a cold bucket, only the first bytes of its accounts' ids, and a write or a proof would hash those rows again from the table.
That comes to about 95 bytes an account, or 0.9 GiB, for some 3 µs more on each cold write (derived). It isn't built.

**A restart in 5 s is missed too at that size.** Besides loading, a node replays up to one and a half times the state's size in blocks: over 3 million transfers.

Of the trie's CPU, less page faults, SHA-256 is now a quarter, the first touch of cold nodes an eighth, and compaction a sixth.

## Wrong guesses

- **That the trie would have to change in place.** The cost of old versions was in counting references, not in copying.
- **That an arena's spare room would be its only cost in memory.** Holding a shard twice during compaction, and the allocator's delay, were more than that.
- **That sharing pages between threads made small allocations slow.** Without those two options of the allocator they were 2.4% of a cluster's profile, and with them 2.1%.
- **That those page faults came from arenas that were given back and taken again.** A purge delay of 15 s didn't lessen them, or change the memory. So they are probably each node's one growth to its larger size, which a longer run would dilute. No longer run has shown that.
