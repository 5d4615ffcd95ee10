# What a crossing costs to execute and to sign

**The thread that executes was not what bounded five times the peak.** It needs about an eighth of a Keelchain block's two seconds. Every run began with all 40 operators executing every block, which 32 cores can't carry at that load (derived). That start is now shorter, but **no healthy run at five times the peak has shown whether it is enough**.
The changes to execution save a quarter of applying requests, which is about 1% of the machine. They leave the state's bytes as they were.

## The problem

`five-times-peak` [carried 6,637 crossings a block of 7,500](light-operators.md#measurements), and Quay made only 2 to 4 blocks in each of Keelchain's. [Requests alone](executing-thread.md) had been timed, but not facts, the work at a block's end, or the trie.

## Method

```sh
cargo run --release -p replica --example crossing_cost -- 2000000
```

That plays 29 Keelchain blocks of five times the peak in one process, with eight Quay blocks to each. Crossings go through their whole lives, and nothing is signed. It prints the last root, which a change must leave alone.

All figures are from the development profile on a 32-core EPYC that was overloaded up to tenfold. One build's times differed by 60% between runs. So builds ran side by side, and a change's own gain is from profiles (`perf record -e cpu-clock --call-graph dwarf`), scaled so that the tweaks of addresses took the same time in each.

## Where it goes

This is the quietest run before the changes. A Keelchain block wrote 92,000 rows.

| ms of CPU in each Keelchain block | one node | nodes | floor (derived) | what the floor counts |
| --- | ---: | ---: | ---: | --- |
| Applying 16,000 requests | 104 | 15 | 35 | An id's hash, two cold accounts and three rows, at about 2 µs |
| Applying facts | 47 | 15 | 20 | 7,500 leaves of the archive, and 30,000 rows at 0.4 µs |
| Ending blocks, and freeing their parents | 77 | 15 | 25 | Encoding each row once, and hashing the bridge log |
| The trie, on four threads | 280 | 15 | 70 | What SHA-256 took of it |
| Deriving 1,100 addresses, on any thread | 28 | 15 | 28 | The library's tweak |
| Gathering facts eight times | 37 | The leader | 5 | One lookup for each new output and each watch |
| Applying entries | 43 | 37 light ones | 20 | 52,000 rows, written in place |
| ed25519 (derived) | 330 | 15 | 270 | 17,500 requests at 15.6 µs |
| MuSig2 for 2,500 deposits (derived) | 3,400 in all | | 3,000 | See below |

That adds up to about 18 of the machine's 64 core-seconds. A block's path through the leader and then a voter takes about 0.6 s of every two. So the bound is the machine's CPU, and few blocks were a symptom.
The users took 2.0 to 2.3 s a block while they offered the whole load, and Keelchain 0.6 to 1.1. Blocks came on time, and the harness was at most 0.23 s late on a machine that was overloaded fourfold. Neither is the limit.

### Who signs a deposit

| step | who | µs a deposit (derived) |
| --- | --- | ---: |
| 19 nonces, with their blindings | Nine sequencers and one operator | 670 |
| Reading 38 points, and summing them | The coordinator | 170 |
| Reading the sum, a session and the shares | The ten signers | 430 |
| One session, and one check of the signature | The coordinator | 65 |

No share is checked unless the signature fails, and nothing is done twice. A sequencer checks each request's signature once, too. So we found nothing to remove without writing cryptography or weakening a trust row.

## Every run began with 40 full operators

No operator may be light before the first attestation, and Quay asked for that at its first Keelchain block. An attestation, a checkpoint and a retry later, the load was three blocks old. A full operator costs about 0.9 s a block there, so 37 more add 33 core-seconds (derived).
The backlog made the governor ration requests. Batches then missed their blocks, and every operator offered for them: in that state, offers and their seals took 16% of a sequencer and over a fifth of an operator.

| option | verdict |
| --- | --- |
| The harness waits until operators are light | It would change every scenario's start, to let a failing one pass. |
| Quay's first block is a target | Built first. It is a change of rules, and made an entry in the bridge log for a block of transfers, which two tests forbid. |
| Operators are light from the genesis, which they have | The right end, but it needs a second way of becoming full. Not built. |
| **The operators on duty ask for the first attestation as they start** | Chosen. |

They still need a checkpoint and a retry, so the load's first block may find them full. A real bridge gains ten minutes of light operators, once. It is the benchmarks that were misled.

## The changes

| change | ms in each Keelchain block, for one node |
| --- | --- |
| **A payee's key is parsed beside its request's signature**, into the cache of refund keys. Decoding an opening uses that cache too. | The thread that executes spends 4 in place of 34. That moves the work, but a request's first sequencer and each voter also parse once where they parsed twice. |
| **Operators' accounts have an index.** Both sides of every payment took a pass over all 40, to ask who keeps books. | 13 became 2 |
| **A written account keeps its place**, in a hash table. A request's payees are prefetched together. | 65 became 48 to 57 |
| **A block's outputs have a list of their keys' first bytes.** Facts look for each new address in every earlier block. | 24 became 8, after 29 blocks. It grows with the view, to 288 blocks in production. |
| The archive appends by its peaks, and not through the library's lookups | 5 became 4. Every operator's archive gains too. |
| Checks of Payouts' funding are pruned once they have doubled | Nothing while batches are paid in time. In the overload above it was 3% of a sequencer. |

Side by side, applying requests took 173 ms before and 130 after.

## What failed, and wrong guesses

- **Prefetching every request's accounts**, 32 at a time. It cost what it saved, since most busy accounts are already among the block's writes.
- **Galloping through a block's outputs** for sorted keys. It still read them all from memory, and 24 ms became 21.
- **The first benchmark confirmed no block**, so the replica held 64 tries and reused no node. The table's 280 ms has about 30 of that. A trial of more spare room in the arenas showed nothing for the same reason, and was not repeated.
- **We tried to profile the whole bridge beside other work**, with 64 nodes and then with ten at two fifths of the pace. Both shed load, so they show an overload and not a crossing.

## Not built

| idea | gain in a block, core-seconds (derived) | why not |
| --- | ---: | --- |
| `curve25519-dalek`'s AVX-512 backend by default | 0.8 | It takes `RUSTFLAGS`, and [is documented](cpu-a-crossing.md#what-didnt-work). |
| A cache of decompressed ed25519 keys | 0.6 | The library's batch takes only bytes, and real traffic may be less uneven. |
| Nonces as whole points | 0.6 | [Built once, and undone](patches-on-patches.md#nonces). |
| Rows for a batch, in place of `queued` and `undated` | 0.5 | It changes rules and proofs. Those rows lie together in the trie, and are the cheapest. |
| The trie keeps all wallets' rows | 1.1 | 72 bytes a wallet, which ten million can't spare. |
| Tables that change in place | 1.5 | [Forks and readers hold old versions](state-in-arenas.md#the-choice). |
