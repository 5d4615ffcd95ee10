# Following the bottleneck

Once deposits were [pooled](pooling.md), no one thing dominated. Every request is checked and executed by 52 nodes, and every deposit is signed by 40, and all
of them share one machine. So a microsecond in a node costs the cluster 50.

Profiles are `perf record -p PID` of two or three nodes under load, with symbols grouped by library. *Small* runs had 4 sequencers and 4 operators on a
busy Xeon, where shares can be trusted and seconds much less. *Full* runs had all 64 nodes on 32 idle EPYC cores. Each figure is from one run.

## 1. The allocator

A state is a persistent tree, so each block copies the nodes above each row that it writes, and frees the old ones a moment later, often on another thread.
In a small run glibc's `malloc` and `free` were 18% of an operator and of a sequencer. With mimalloc they were 7% and 8%.

It costs memory in the smallest process. A watcher's peak rose from 21 to 33 MiB in the small runs, the second at twice the load, and is 44 to 46 MiB in full ones, against a limit of 64.

## 2. Scattered writes to the trie

Next came the Merkle trie: 13% of an operator in hashing, and much of another 15% in copying and freeing shared nodes. A key's place was its hash, so every write walked its own
way down through some 20 levels. But by a count of the rules, about half of all writes are to tables that are numbered in order: withdrawals, their queue, and the lists
of what to plan and what to forget.

| option | why, or why not |
| --- | --- |
| Leave those lists out of the trie | A snapshot couldn't be checked without rebuilding them. Not built. |
| Change state and trie in place | The largest gain, but readers, forks and an operator's last checked state all hold old versions. Not built. |
| Operators hash only every few blocks | They would serve proofs under roots that they hadn't checked. Not built. |
| **Give neighbouring rows the same first 16 bits of path** | They share the way down. The rest of the path is still the key's hash, so choosing keys can't make the trie much deeper. |

With that, and with ids compared by their first word before `memcmp` is called, in small runs at load 2:

| share of an operator | before | after |
| --- | ---: | ---: |
| hashing the trie | 12.7% | 9.6% |
| shared nodes | 15.2% | 13.9% |
| `memcmp` | 2.5% | 0.7% |
| CPU a crossing, all nodes | 2.98 ms | 2.72 ms |

The cost is that whoever checks a proof must know which tables are grouped (`ledger::neighbourhood`), and a crowded neighbourhood's proofs are a few hashes longer.

## 3. Signing, where it stops

In a full run at load 2.05, operators took 75% of the nodes' CPU and sequencers 25%.

| share of | operator | sequencer |
| --- | ---: | ---: |
| MuSig2 | 34% | 3% |
| other work on Keelchain's curve: tweaks, keys, single signatures | 6% | 2% |
| ed25519: requests and certificates | 15% | 16% |
| shared nodes, the trie, allocation, copying, page faults | 31% | 39% |
| the rest of the kernel | 6% | 21% |

What is left is mostly the price of the trust table. Two ways round it were turned down:

- **Operators could trust the certificate** and skip the requests' signatures, for about a tenth of the cluster's CPU (derived). But an operator fronts its own coins on the
  strength of a withdrawal, and would no longer notice a captured Quay forging one.
- **The MuSig2 library blinds its context afresh** after every nonce and every share, which by its symbols is about an eighth of an operator. Avoiding that takes `unsafe` calls into the C
  library from the code that holds the keys, and gives up a defence against side channels.

No check was moved or dropped for speed at this stage. [The next round](cpu-a-crossing.md) did change the blinding, and when operators hash.

## Wrong guesses

- **Link-time optimisation and the AVX-512 backend for ed25519.** Together they took a full run at load 1.5 from 21.1 to 20.6 ms a crossing, which is within the noise. The EPYC turned out
  to have no AVX-512, so that half was never really tried. Neither was kept.
- **Quay blocks 100 ms apart instead of 50**, to halve the votes and flushes. At load 2.2 that gave 16.5 ms a crossing, beside 16.4 at load 2.05 without it. Quay already slows itself as the CPU
  fills: it made about 33 blocks in 2 seconds at load 1, 30 at 1.5 and 18 at 2.05. Not kept, since it would add to every wait on a quiet network.
- **That overload collapsed because the pool rescanned its backlog.** A profile of a collapse did show that, but as a symptom. The cause was leaders missing their turns: see [overload.md](overload.md).
- **That a graph for each deposit would carry a seventh of the peak.** That came from the cost of the sessions on one idle core. A cluster that fills the machine pays twice as much.
