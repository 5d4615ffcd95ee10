# The state store

The trie has since moved [into arenas](state-in-arenas.md), and accounts [into sorted layers](accounts-in-layers.md).

## The problem

Each header holds the root of the state *after* its block, so that one certificate proves any read. That asks a lot of the store:

- a root for every proposal before the vote, on top of parents that may still lose;
- proofs of values and of absence;
- a sync from a peer that may lie, while the chain moves on;
- a bounded disk that survives a power cut at any moment;
- little cost at rest, since 12 sequencers and 40 operators each run a replica, often on one machine.

One thing was settled first. The bridge's rules range over their tables, and operators work out their duties from the state
after each block, so the state is typed maps in memory (`imbl`, which makes a fork free). Whatever gives the root is a *second* copy, and
never serves execution's reads.

## What was measured

Each candidate loaded the accounts, and then took 500 blocks of 400 Zipf draws: about 300 distinct writes and one root a block, which is
10,000 transfers a second at 50 blocks a second. All used SHA-256, on one core of a shared Xeon. One run each, from a throwaway program.

| | CPU a block, 400,000 accounts | to load | resident after | CPU a block, 4,000,000 | resident after |
| --- | --- | --- | --- | --- | --- |
| `jmt` 0.12 over `redb`, synced each block | 15.8 ms | 2.6 s | 354 MiB | | |
| `jmt` in a hash map | 7.3 ms | 6.5 s | 527 MiB | | |
| the same, with its batch call | 5.7 ms | 2.6 s | 522 MiB | | |
| commonware's QMDB (`current::ordered`), never synced | **0.84 ms** | 0.7 s | 352 MiB | 2.3 ms | 861 MiB |
| `nomt-core`'s trie, inner hashes cached in memory | 1.6 ms | **0.3 s** | **46 MiB** | 2.8 ms | **406 MiB** |

The memory column flatters the last row: the others include what the allocator kept after the bulk load, and `redb` and QMDB were given 256 MiB caches.

## The choice

QMDB was the fastest, which we had not expected of the one that writes to files. It lost on everything around the root. Its root depends on the
history of writes, so a snapshot must be its own log of operations, not our rows. It is async and generic over commonware's runtime, which every relay, operator
and (for the proof types) wallet would then link. And it is alpha. The 0.7 ms that it would save is 7% of a follower's block.

`jmt` on disk would take 0.8 of a core on each of 12 sequencers for the root alone, and its versions are numbers in a line, so forks need an overlay of our own.

So the parts are these:

- **`nomt-core`** defines the trie: a binary Merkle trie whose root depends only on its entries. The library hashes the nodes and checks proofs. Ours
  is `tree.rs`, about 200 lines, which caches inner hashes behind `Arc`s and reads sibling hashes out of that cache. A property test compares each version with the root that the library computes from nothing. A fork is a
  clone, and pruning is a drop. Subtries of up to 8 leaves are hashed afresh, not cached. The same trie holds each block's outcomes, so clients know one kind of proof.
  Rows that are written together were later [given neighbouring paths](bottlenecks.md#2-scattered-writes-to-the-trie).
- **The trie is never saved.** It is rebuilt at start in a third of a second. That removed stale nodes, versions and their crash cases.
- **`redb`** holds two files: a log of blocks, and one checkpoint of the whole state. It starts no threads, which matters with 1,000 processes and in the simulator, and it accepts
  a simulated disk. `fjall` was not measured.

### Checkpoints are whole

A checkpoint is written when the log has grown by the state's size, or 32 MiB if that is more. So checkpoints never write more than blocks do, and there is no set of dirty keys to get wrong.
Each replica stretches the interval by a random 0–50%, so that twelve don't write at once. Replay skips signatures and hashes the state once, at the end.

### A sync is a checkpoint from someone else

The same chunks pass the same check against a certified root. The server just holds on to an old `State` (four at most, dropped when idle), so a download never pauses the chain.

Rows travel in table order and the trie is in hash order, so a chunk can't be checked by itself. A liar could then have sent rows for ever. Hence `state_bytes` in the header: the
sequencers certify the size, and a download stops there. This turned out to close a second hole. A peer could send one key twice, so that the table keeps the false value and the trie the true one. With the size
exact, there is no room for the extra row. A liar can still waste one whole download.

### Who waits for the disk

With `flush = "every_block"` a block is on disk before anyone hears of it. A node that can get blocks again may flush lazily. We expected the sync to dominate an idle replica. It is
a third: 490 µs of CPU for a block of one transfer, against 315 µs without. This machine's disk syncs fast; a slow one would add waiting, not CPU.

## What a follower costs

`cargo run --release -p replica --example follow -- 400000 200 2000` checks every certificate and signature, executes, and syncs each block. On the shared machine:

| accounts | CPU for a block of 200 transfers | peak memory | start from genesis | restart with replay |
| --- | --- | --- | --- | --- |
| 400,000 | 10 ms | 124 MiB | 0.5 s | 1.7 s |
| 4,000,000 | 13 ms | 893 MiB | 8.3 s | 11.8 s |

That is half a core at 10,000 transfers a second. By `perf`, a third is signatures, an eighth is SHA-256, and most of the rest is copying and freeing shared nodes.

The first version peaked at 1,674 MiB with 4,000,000 accounts. The trie was not to blame. Holding the genesis as one buffer instead of a list of rows, and hashing it in lots, brought that to 1,057. Rows also arrive sorted, which leaves every B-tree node
half empty; inserting every third row late brought it to 893. That figure is for accounts that have mostly never sent anything: each that has costs about 48 bytes more (derived).

## In a running cluster

`ferry quay-bench --seconds 60` (12 sequencers, 400,000 wallets, on a 32-core machine that other work had already filled) confirmed 10,000 transfers a second with a p99 of 130 ms, at 301 MiB and just under a core for each sequencer.
A checkpoint was suspected of an earlier slow run. This run wrote one, and its slowest transfer took 181 ms.

A minute is too short to fill the history, so we also watched one of four sequencers for 8 minutes at the same rate (`--sequencers 4 --seconds 480`):

| after | resident memory | block log on disk | checkpoint |
| --- | --- | --- | --- |
| 1 minute | 321 MiB | 120 MiB | 35 MiB |
| 3 minutes | 424 MiB | 344 MiB | 41 MiB |
| 5 minutes | 445 MiB | 361 MiB | 41 MiB |
| 8 minutes | 474 MiB | 363 MiB | 41 MiB |

The disk levels off once pruning starts, which also says how long an outcome can be looked up at this rate: about 3 minutes. Memory was still creeping up. Wallets sending for the first time explain at most 19 MiB of
that (derived); the allocator's fragments are the likely rest, but no longer run has shown it.

The allocator takes about an eighth of a sequencer's CPU. `mimalloc` cut a follower's block from 10.2 to 9.0 ms and added 10% to its memory. It was left out, as the target holds without it.

## How it is tested

`tests/replica/crashes.rs` records every write, resize and sync on both files through blocks, checkpoints, pruning and an installed snapshot. It then restarts from each prefix of that
record, keeping none, all or half of the unsynced writes. Each restart must reach the promised height and catch up to the same state.

We broke the code five ways to see whether the tests would notice. Two breaks passed: pruning past the checkpoint, and clearing the log before a snapshot is saved. The tests' log had always been longer than the gap between
checkpoints. A case that keeps no spare history now catches both.

## Limits

- The state must fit in memory, and starting takes time in proportion to it.
- `redb` rounds large values and its files up, so the log's file can be about twice `history_bytes`.
- Damage to a file is reported at start, not repaired. Remove the folder and the node syncs again.
