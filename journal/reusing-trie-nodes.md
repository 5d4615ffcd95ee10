# Reusing the trie's nodes

**A new node of the trie takes the place of one that only dropped versions had. A state of up to a million rows keeps its wallets' rows in the trie again.** Roots, proofs and files are as they were, and every node checks what it did before.

A replica's work on a block fell by 13%. That is about 6% of a crossing, which three pairs of whole runs can't tell from noise.

## The problem

`examples/replay` gives the blocks of a real run to new replicas, so two builds can be timed on the same work. At `d5af2fae` the trie was two fifths of that (`perf`), and SHA-256 only a quarter of the trie.

| share of the replica | for |
| ---: | --- |
| 10% | Fetching a closed bucket's wallets from their tables, and hashing them again. This came with [the smaller trie](ten-million-wallets.md). |
| 9% | Hashing nodes, those of reopened buckets included |
| 9% | Making new nodes |
| 3.5% | The first touch of cold nodes |
| 3% | Compaction |

The causes fed each other. Each write appended about ten branches, and a large block asked for more room than an arena had to spare. So shards were compacted every Keelchain block or two (derived), which closed every bucket.
A deposit's row is written four times, blocks apart, and opened its bucket afresh each time.

## Options

| option | why, or why not |
| --- | --- |
| Keep lately written buckets open through a compaction | Each compaction would copy three times as much (derived). Not built. |
| Change in place, with an undo log | [It can't keep old states cheaply](state-in-arenas.md#the-choice). |
| More spare room | It costs memory in proportion, and ten million wallets have none to spare. |
| **Reuse the places of replaced nodes** | An arena then grows only when a bucket is opened or a row is added. Versions stay immutable, and no caller changes. |
| **Keep the rows of a small shard** | It costs 72 bytes a wallet, and 72 MiB at most (derived). A larger state fetches as before. |

Each version of a shard lists the nodes of its parent that it replaced, and has one counted reference. The list is free once all earlier versions are dropped.
That is sound only if all later versions descend from it, so a fork forgets the lists that still wait. A held state stops reuse, and the arena then fills and is compacted as before.
With the rule for forks taken out, two tests of `tree/tests.rs` fail.

## What each change gains

```sh
cargo run --release -- bench SCENARIO.toml --out out --keep-disks
cargo run --release -p replica --example replay -- out/cluster/genesis out/cluster/operator-0/data 2
```

The first chain is 30 blocks of the peak with 4 sequencers and 4 operators. The second is 20 blocks at load 2, with 4 million wallets. Both clusters were short of CPU and refused requests, so their blocks are larger than a healthy Quay's.
Each build replayed a chain three times, all side by side, on a crowded Xeon with AVX-512, in the dev profile with `opt-level = 3`.

| CPU a replica, ms | 400,000 wallets | 4,000,000 |
| --- | --- | --- |
| `d5af2fae` | 3,424, 3,481, 3,540 | 4,933, 5,243, 5,302 |
| Reuse, kept rows, and a closer estimate of the room that a block needs | 3,054, 3,068, 3,094 | |
| And the three small changes below | 2,895, 3,024, 3,026 | 4,762, 4,765, 4,805 |

Two replicas of 4 million wallets, with their genesis, peaked at 1,438 to 1,457 MiB before and 1,345 to 1,365 after. The parts of the second row were not timed apart. The third row's gain is under 2% by the medians:

- **Nodes are hashed in pairs** where sixteen lanes are missing or can't be filled: 79 ns a node, from 105. Lanes take 52 (best of 2,000, in a throwaway program). A processor without AVX-512 gains that on every node, and the Xeon above on few.
- **A branch whose changes all go one way** no longer tests which way. Not timed by itself.
- **The encoder pushes single bytes** and copies longer runs, where postcard's own goes through an iterator. Not timed by itself.

## The whole cluster

This is `peak.toml` [cut to 30 blocks](runs/speed-2027-01.md#the-peak-old-and-new-in-turn), from `--release` builds, on a fresh 32-core EPYC virtual machine without AVX-512. "After" is `d5af2fae` with only these changes. The runs are in order, and all passed.

| build | seed | ms a crossing | CPU seconds: operators, sequencers, Keelchain | largest operator, sequencer, MiB | cores waited for the host, s |
| --- | --- | ---: | --- | --- | ---: |
| before | 8701 | 15.97 | 486, 222, 18.8 | 485, 615 | 1 |
| after | 8701 | 14.09 | 423, 199, 17.8 | 503, 633 | 1 |
| before | 8702 | 15.91 | 482, 224, 19.4 | 509, 603 | 9 |
| after | 8702 | 15.60 | 467, 223, 20.8 | 530, 625 | 28 |
| before | 8703 | 14.85 | 453, 207, 17.5 | 491, 605 | 3 |
| after | 8703 | **14.99** | 451, 214, 18.9 | 524, 618 | 11 |

The median fell from 15.9 to 15.0. **The ranges overlap, and the third pair got worse.** Keelchain's work is the same in all six. Divided by its CPU, the pairs gain 7, 9 and 6% (derived). A node is about 20 MiB larger.

"Before" has members' TLS, wallets' streams, policies and the smaller trie, and is within the 14.7 to 18.2 ms that was measured without them. So together they show no regression.

## Tried or weighed, and left out

- **Compiler flags for libsecp256k1, again.** Eight builds took 212 to 224 µs for a nonce, a session and a check (medians of 21, on the crowded Xeon). The quickest need BMI2 or AVX2.
- **The processor's SHA-256 inside libsecp256k1**, which version 0.8 allows. It is 1.2% of an operator, and the bindings lack the call, so it would take more `unsafe` beside the keys.
- **A Jacobi symbol for a withdrawal's taproot key.** Every node takes a square root to see that the key is on the curve, which is 2% of an operator. The library has no cheaper test, and we don't write curve arithmetic.
- **Skipping writes that change nothing.** They are 7% of all writes, nearly all rows that a block adds and removes again. Those lie beside their neighbours in the trie, and so are the cheapest.
- **Hashing a body once.** The client, the replica and execution each compare it with its header, at 0.5% of a replica each. Each guards a different caller.

## What is left

**Half of `bb0feab3`'s cost is still missed**, at 15.0 ms against 9.9: see [the table of costs](cpu-a-crossing.md#after-the-tries-nodes-were-reused).

`five-times-peak` and `ten-million` were not run with these changes. Five times the peak last took 11.7 ms a crossing, and 7,500 of those in 2 s need 44 cores (derived). So the CPU binds on one machine, whatever the budget of work allows, and 6% doesn't change that.

## Wrong guesses

- **That the trie would fall by two fifths.** It fell by under a third. Reused places are cold, so writing a node now misses the cache, where appending didn't.
- **That all 64 nodes could be profiled beside other work.** Both tries collapsed for want of CPU, with hardly a deposit signed, and were thrown away.
