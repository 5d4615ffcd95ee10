# Ten million wallets

**Account tables lie in the trie's order, so the trie keeps no copy of them. Checkpoints write only new layers, and snapshots come as subtries from several peers.** Roots and proofs are as they were.

## The problem

[A replica of 10 million accounts](state-in-arenas.md#what-is-left) took 1.77 GiB before its node added anything, since each account was in its table and again in the trie.
In a stress test at 15 million, a sequencer took 3.2 GiB, 5.5 after a lost disk, and 39 s to restart. A checkpoint wrote every row, so it could come only after as many bytes of blocks, and a restart executed those again.
A snapshot came from one peer, and a false row showed only at its end. Every 30 s, the check of solvency summed every balance.

## Options

Only the last was built, so the reasons against the others are reasoned and not measured.

| where the trie finds a cold bucket's rows | why, or why not |
| --- | --- |
| The first bytes of each id, kept in the bucket | The earlier plan. A bucket costs five lookups, and a snapshot can't be cut along the trie. |
| Paths that begin with the account's id | It changes every proof and client, and anyone could make the trie 256 deep by paying chosen ids. |
| **A table sorted by the hash of its keys** | A lookup costs one more SHA-256, and a row 8 more bytes, which makes it one cache line. Any subtrie is then one range of each table. |

## What was built

- **The trie** drops wallets' rows at compaction, and a write or a proof hashes its bucket again from that version's own tables. Rows over 256 bytes stay.
  Shards are now hashed a few together, since one has too few changes to fill sixteen lanes.
- **A checkpoint** stores each layer under its own name, and skips those that the file has. It relies on that only if the file is whole and has the header that it last wrote.
  Writing everything used to heal unnoticed damage, so one shard in sixteen is still written in turn. The first checkpoint after a start is whole.
- **A start** loads shards on four threads, reads the log beside them, frees the genesis, and builds the trie once, after the replay.
- **State sync** knows the root, and asks for a subtrie. The answer is the rows of its left edge and the hashes beside the way down, so each answer is checked alone and names further work.
  A source goes on through its own subtrie, then takes the largest that is left, and at last repeats others' open questions. So a silent peer holds nothing up, and one that answers with single rows mostly fetches its own crumbs.
  Accounts are written as differences to the node's own, and share the rest. A node whose old state differs nearly everywhere still holds two.
- **Peers agree on a height** because each can still pin its last few states. Pinning every 64th would hold more memory, and serve no halted Quay.
- **The sum of balances** is counted from the rows, once for each layer. A running total would be quicker, but would not be a check.

## What each change gains

| change | before | after | method |
| --- | ---: | ---: | --- |
| No copy in the trie | 175 bytes a wallet | about 90 | Derived: 66 in the table, 15 of branches, and room to append |
| Freeing the genesis first, with less spare room | 1,415 MiB at the start's peak | 1,080 | The run below, on two builds |
| New layers only | over 8 MB a checkpoint | 0.85 | 100,000 accounts and up to 3,200 transfers, counting the file's writes |
| Four peers for one | 64 round trips | under a third | `tests/replica/sync.rs`, in simulated time. One honest peer among three cheats takes under twice as long as alone |

The cluster had 10 million wallets, 4 sequencers and 2 operators, the peak's crossings and transfers with a skew of 0.5, and 52 blocks. It ran once, in the dev profile, on 12 cores of a shared machine.

| | healthy after, s | peak, MiB |
| --- | ---: | ---: |
| All start at once | 6.8 to 7.3 | 1,084 |
| A sequencer, and an operator, restart | 7.5, 8.9 | 1,430, 1,367 |
| The same with empty disks | 13.7, 13.8 | 1,474, 1,506 |

No checkpoint was due yet, so those restarts read the genesis. The sequencer fetched a snapshot, and the operator caught up by blocks.

`scenarios/ten-million.toml` then ran in the release profile on a quiet machine, twice side by side on 14 cores each, with `history_blocks = 1024`. Its first phase has 13,000 transfers a second.
Both runs were cut off at 240 s, before the empty-disk nodes were healthy, so those have no figure and nothing was audited.

| a sequencer, an operator | shipped allocator | `MIMALLOC_ALLOW_THP=0` |
| --- | ---: | ---: |
| Peak in that phase, MiB | **1,940, 1,663** | **1,595**, 1,385 |
| Healthy after a restart with a full log, s | **5.6, 5.7** | **6.4, 7.1** |
| Peak in the 20 s after that, at the peak's rates | **1,540**, 1,446 | 1,345, 1,337 |

**So both aims were missed: 5 s narrowly, and 1,536 MiB in a sequencer.**

For the trie's CPU, 4 sequencers and 12 operators played 24 s of the peak with 400,000 wallets under `perf`, once each, in the release profile on 8 cores of a shared machine. The later build has many other changes too.

| samples | the trie's code | account tables | all SHA-256 | all copying and new pages | everything |
| --- | ---: | ---: | ---: | ---: | ---: |
| `4671558f` | 1,592 | 432 | 988 | 1,893 | 28,222 |
| `ff8393ea` | 1,849 | 757 | 1,027 | 1,691 | 29,927 |

Those four together rose by 9%. **No gain is shown, and the trie may be somewhat dearer.** An earlier pair, with the new trie in the dev profile, had equal totals.
A later profile put the fetching of rows at a quarter of the trie, so [a small state keeps them again](reusing-trie-nodes.md).

## Second copies, and the replay

The report now gives the time of each restart, and the scenario has both aims as limits. All that follows ran on a shared machine with up to 10 times more work than cores, so its times are only good for comparing.

**Memory.** A heap profile of a sequencer under load had 1,115 MiB live: 720 of accounts, 250 to 290 of trie, 20 of directories and up to 50 for finding requests. The rest came of these:

| cause | cost, MiB | cure |
| --- | ---: | --- |
| [Huge pages](huge-pages.md) | 160 to 230 | A large node gives them up |
| A sync's differences were merged into the node's own bottom layers, which copied them all. A checkpoint or a download that held a state did the same to the head | Up to 610, derived. Spikes of 200 were seen with no sync | A large bottom layer is merged only once the last one that was replaced has been freed |
| A node with an empty disk built a trie of the genesis, and then one of the snapshot | 205, derived | The first waits for block 1 |
| A state that is pinned for download kept its trie, which soon shares no node with the head's | Up to 260, derived | It keeps an *outline*: the hashes above subtries of about 50 kB |

The last three were not measured apart. Each row below is one run of `ten-million`.

| peak, MiB | sequencers that stayed up | the one with an empty disk | the operator with an empty disk | their restarts, s |
| --- | ---: | ---: | ---: | ---: |
| `ce519b2e`, cut off before its audit | 1,695 | Not read to the end | Not read to the end | |
| No huge pages | 1,560 | 2,119, by snapshot | 1,812, by snapshot | 7.0, 5.9 |
| All changes, cut off before its audit | 1,327 | 1,312, by blocks | 1,408, by blocks | |
| The same, with `history_blocks = 512` | 1,518 | 1,342 after a snapshot, and **1,600** in a second | **1,538**, by blocks | **8.9, 6.0** |
| **All changes, on a calmer machine** | 1,458 | **1,858**, by snapshot | 1,312, by snapshot | **6.5, 5.2** |

The third and fourth had the most crowded machine, which is easier on memory and harder on time. The fourth refused 1.4 million calls and paid 159,472 withdrawals late.
The last refused nothing and broke no promise, and its empty nodes were ready in 31 and 30 s. **An operator now meets the aim for memory. A sequencer with an empty disk and both restarts [still miss theirs](bugs/N970-ten-million-misses-its-limits.md).**

**A restart.** Under `perf`, an operator's main thread took 3.2 s, of which 0.8 were six passes over the genesis for three rows. Another 6.2 s of CPU ran on four threads.
A sequencer whose log held crossings replayed it for 4 s. A byte of log costs about 16 times what a byte of state does.

- The genesis is read once, and is hashed while the stores are opened and checked.
- Loading and hashing a large state use every core, up to 16.
- A sixteenth of the state's size comes off the gap between checkpoints. With ten million wallets that leaves 7 to 10 MiB to replay, where it was 32 to 48 (derived).
  It costs four or five times as many checkpoints. Shards are refreshed no more often than before.

On one crashed node's files, with the old gap, the first two took an operator's opening from 13.5 to 7.6 s and a sequencer's from 14.7 to 10.1. At a calmer moment they gave 8.3 to 4.3, and 6.7 to 6.7.

### Old and new in turn

The whole of `ten-million`, without those changes and with them, on seeds 9501 to 9503. These are release builds on 32 EPYC cores that ran nothing else. All six runs failed a limit, but none refused a request or broke a promise.

| | without | with |
| --- | --- | --- |
| Largest sequencer, MiB | 2,662, 2,618, 2,585 | **1,873, 1,872, 1,838** |
| Largest operator, MiB | 2,094, 2,100, 2,097 | 1,353, 1,386, 1,340 |
| Largest watcher, MiB | 65, 61, 64 | 50, 49, 50 |
| A sequencer's restart, s | 5.2, 5.5, 5.4 | 4.0, 4.0, **5.1** |
| An operator's restart, s | 5.7, 6.6, 5.9 | 3.3, 3.3, 3.7 |
| CPU a crossing, ms | 17.6, 18.5, 17.2 | 18.7, 18.7, 20.1 |

So the memory cost 6% more CPU at the median, and 16% in the worst pair.

## What is left

- A node that takes a snapshot over a state that it has executed on holds two tries until it installs it, and the accounts that differ twice.
- An operator that catches up by blocks had spikes of 250 MiB for a second or two, which we didn't trace.
- A node also [grows by some hundreds of MiB](memory.md#with-the-bounds-set-low) over its first thousand blocks at this pace.
- A wallet that has crossed has up to two more rows, and an open address.
- An indexer's own copy of Quay is still written whole, after as many bytes of blocks. `flush = "rarely"` still hashes the whole state at each check.

## Wrong guesses

- **That compaction would be five times cheaper**, since it copies a fifth of the bytes. Its own share stayed at 1.3%: it waits for branches, not for bytes.
- **That a sync shares what hasn't changed.** It did until about a tenth of the accounts differed. The earlier heavy runs had been cut off before its snapshots.
- **That a restart is mostly the trie.** It was mostly the replay.
- **That every account is small.** A profile showed nonces being encoded for a neighbour's write. With thousands of gaps, each free proof would have hashed tens of kilobytes.
- **That keeping the last eight states costs nothing.** At first they kept their blocks too, which a test of memory caught. And large blocks replace most arenas, so those states are now bounded by the requests since.
- **That an empty half of the trie needs no work.** The syncing node's own rows there must be removed.
- **That a small row is cheap to insert anywhere.** redb writes its large neighbours again, so keys now begin with the layer's level.
