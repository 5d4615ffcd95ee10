# Accounts in sorted layers

**The three tables with a row for each wallet are sorted layers that never change. The others stay in `imbl`'s B-tree.**

Rows have since been [ordered by their paths in the trie](ten-million-wallets.md), and take 66 bytes.

## The problem

Once [the trie was in arenas](state-in-arenas.md), the B-tree was as dear as the trie: 42% of a written row, against 44% (`perf`, 400,000 accounts).
A lookup is a binary search over 32-byte keys in each of five cold nodes. A write copies those nodes, counts a reference on up to 17 cold children of each, and counts them down later.
A transfer looks up its two accounts seven times. The other tables are small or are written in runs of numbers, and each was under 0.5% of the peak's profile.

| option | why, or why not |
| --- | --- |
| A hash map with an undo log | The quickest, but [it can't keep old states](state-in-arenas.md#the-choice), and snapshots need the order of keys |
| `imbl`'s hash map | It has no order, and counts references on 32 children a node. Not measured |
| A smaller B-tree of recent writes over a sorted array | Saves a level or two of the same costs. Not measured |
| **Sorted layers** | Below |

## What it does

A block's writes gather in a `BTreeMap`, which stays in the cache. As the block ends they become one sorted layer in each of 16 shards, and `itertools` merges that with the layers below until the next is 6 to 13 times larger.
The factor differs by shard, so that they don't all copy their largest layer in one block. A read tries the layers from the newest, each through a directory of its ids' first bits.
Anyone can pay to ids that share their first bytes. Those cost a binary search, and no more.

A row takes 58 bytes, where it took about 75 (derived). Rows that arrive in order, as from a checkpoint, are appended with no search.

By itself it took a written row, trie included, from 5.8 to 3.3 µs (`examples/state_stores`, 400,000 accounts, Zipf, in turn on a shared machine).

## What it costs

- `changes_since` must compare all the rows of a layer that was just merged, which is a dozen or two for each written row on average (derived). Only an indexer calls it on accounts.
- A block that merges a shard's largest layer copies a sixteenth of the table: 35 MB with 10 million accounts.

`account_table/tests.rs` makes random forks, and compares every version's reads, order, writes and differences with a plain map, after all its descendants were made.
