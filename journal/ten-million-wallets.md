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

**So both aims are missed: 5 s narrowly, and 1,536 MiB in a sequencer.**

For the trie's CPU, 4 sequencers and 12 operators played 24 s of the peak with 400,000 wallets under `perf`, once each, in the release profile on 8 cores of a shared machine. The later build has many other changes too.

| samples | the trie's code | account tables | all SHA-256 | all copying and new pages | everything |
| --- | ---: | ---: | ---: | ---: | ---: |
| `4671558f` | 1,592 | 432 | 988 | 1,893 | 28,222 |
| `ff8393ea` | 1,849 | 757 | 1,027 | 1,691 | 29,927 |

Those four together rose by 9%. **No gain is shown, and the trie may be somewhat dearer.** An earlier pair, with the new trie in the dev profile, had equal totals.
A later profile put the fetching of rows at a quarter of the trie, so [a small state keeps them again](reusing-trie-nodes.md).

## What is left

- A node also [grows by some hundreds of MiB](memory.md#with-the-bounds-set-low) over its first thousand blocks at this pace. Turning huge pages off once a large state has loaded is the next thing to try.
- A wallet that has crossed has up to two more rows, and an open address.
- An indexer's own copy of Quay is still written whole, after as many bytes of blocks. `flush = "rarely"` still hashes the whole state at each check.

## Wrong guesses

- **That compaction would be five times cheaper**, since it copies a fifth of the bytes. Its own share stayed at 1.3%: it waits for branches, not for bytes.
- **That every account is small.** A profile showed nonces being encoded for a neighbour's write. With thousands of gaps, each free proof would have hashed tens of kilobytes.
- **That keeping the last eight states costs nothing.** At first they kept their blocks too, which a test of memory caught. And large blocks replace most arenas, so those states are now bounded by the requests since.
- **That an empty half of the trie needs no work.** The syncing node's own rows there must be removed.
- **That a small row is cheap to insert anywhere.** redb writes its large neighbours again, so keys now begin with the layer's level.
