# What is left in a sequencer, and why five times the peak was late

**The aim of 4.3 CPU-seconds for the sequencers in a block of the peak, from 5.6, is missed: under 1% was gained** (derived). Nothing that we could remove is over 3%, and the two larger savings would each weaken a check.
The same work found [a cause of late confirmations](#five-times-the-peak) at five times the peak, which now passes, narrowly.

## Method

All figures are from release builds of `75e31bc7` and its descendants, on ten cores of a 32-core EPYC virtual machine whose other cores were overloaded. Curve arithmetic ran up to twice as slowly there as on a quiet one, so only shares and counts carry over.

```sh
ferry bench peak26.toml --timeline --seed 7101 --out out    # peak.toml cut to 26 blocks
perf record -C 8-17 -e cpu-clock -F 299 --call-graph dwarf,32768 -- sleep 12    # from block 18
```

To compare builds, we gave each to a part of one cluster's nodes. That cancels the machine's noise, but not a seat's: the nine that sign Sweeps take a quarter more than the other three, and equal seats differ by 5%.
So **a gain under 3% can't be seen in CPU**, and is derived from counts and the profile.

## Where it goes

There were 14,094 samples of the twelve sequencers. In a Keelchain block each made 7 Quay blocks, sent 630 messages, synced 92 times, answered about 200 calls, and had a thread run 2,070 times.

| | share | what is in it |
| --- | ---: | --- |
| MuSig2 and seals | 19% | Nonces 9, sessions 4.6, and the coordinator's square roots 2.3 |
| ed25519 on requests | 15% | Decompressing points 6.8, and the multiplication 5.6 |
| The thread that serves and makes calls | 15% | Routes and their answers 4.1, HTTP/2 and its system calls 5.8, and sleeping 1.8 |
| Executing | 10% | No step over 0.8 |
| The engine's thread | 10% | Checking votes 1.1, the block store 1.2, and sleeping 1.7 |
| The trie | 8% | SHA-256 2.6, and most of the rest cache misses |
| The links' thread | 8% | System calls and wakings 5 |
| Confirming, and the logs on disk | 4% | |
| Payees' keys and addresses' tweaks | 3% | |
| The pool, rebuilding blocks, and handing work to threads | 8% | |

Across those rows, waking and switching threads in the kernel is 10%, the allocator 6.6% with its page faults, and copying 3.3%. In a run of 72 blocks, checkpoints were 0.5% and the checks of invariants 0.3%, so a long run has no new cost.

## What was tried

| change | gain alone, of a sequencer at the peak | verdict |
| --- | --- | --- |
| **A new block is framed once for all its followers**, and a light one on the calling thread | 0.5% (derived from the profile) | Kept. A node holds one more copy of its newest block in each form, of up to 2 MiB. |
| **A leader works out new facts once**, where it did twice | Under 0.1% (derived) | Kept, since all Quay waits for it. |
| A certificate goes only to the peers that may lack it | 98 sent in a Keelchain block, from 208. That is about 2% (derived) | [Not kept](#fewer-certificates) |
| The program's text in huge pages | 2 to 5% of the three threads that are woken most, and 1% of a light operator (measured, and within the noise) | Not kept. It adds 30 to 40 MiB to each node. Linking with `-z max-page-size=0x200000` is enough, but only if the file was written to ext4 in large pieces, which `cp` doesn't do. |
| The links' thread naps for 1 ms after two quick wakings, so that a ballot's votes come together | 432 runs against 431 (measured) | No gain on ten busy cores, where votes queue anyway. A quiet machine was not tried. |
| libsecp256k1 with `-O2`, or with `-fno-tree-slp-vectorize` | A secret multiplication took 29.7 and 32.0 µs against 29.4, all at once on one core | No gain. [An earlier table](cpu-a-crossing.md#the-c-compilers-flags) had the second 8% ahead, from runs taken in turn. |

### Fewer certificates

A certificate [is held back](fixed-cost.md) if all twelve voted for it. On real processes the slowest often have it before they vote, and then never do, so 208 of a possible 231 were sent: a third of all messages. The simulator shows none of that, since its blocks take no time.

[The patch](fewer-certificates.patch) holds them for as long as every sequencer has voted in the last block. A notarization then goes to those that haven't voted to finalize it. Any other goes to those that didn't vote, and to the next four in a ring, one of whom is honest.

With it, `simulated::resting::an_idle_quay_makes_two_blocks_a_turn_and_no_leader_loses_its_turn` made 11 blocks against at most 9 on its own seed, and passed on seven others. The other 90 simulated tests that ran passed.
We didn't trace it. A voter that has a certificate 50 ms late refuses the leader's rest and wakes Quay, which would explain it. Two percent is not worth a later certificate while that is open.

## Five times the peak

On a quiet 32-core machine the whole scenario carried its load, but its confirmations' p99 was 1,154 ms against a limit of 1,000.

We played three fifths of its crossings and transfers on 4 sequencers and 3 operators, with its 4 million wallets, and read each block's stages from the logs (`views=debug,timing=debug`).

| median ms, in one run each | the leader makes it | a quorum has rebuilt it | has executed it | it is confirmed |
| --- | ---: | ---: | ---: | ---: |
| A block of requests, before | 60 | 32 | 49 | 23 |
| The same, in that run's first third, when the machine was nearly as quiet as in the next | 32 | **37** | 31 | 19 |
| After | 26 | **8** | 27 | 9 |
| A block with facts, before | 171 | 7 | 199 | 20 |
| After | 111 | 3 | 151 | 9 |

The two runs' p99s were 1,590 and 635 ms, but the machine was far busier in the first, so only the column in bold is the change's own.

**Voters were checking signatures on the critical path.** To make large batches, [a busy voter](sequencer-cpu.md#the-changes) checked its peers' streams every 400 ms, or when a proposal named them, or when one peer had 64 KiB waiting. At this load one peer sends that much in 700 ms.
So each block waited for its own checks. And a leader takes only what it has checked, so one whose turn began with no time to gather left the last 200 ms of requests out. That is the leader of a block with facts, and the one after it.

**Now the 64 KiB are counted over all peers.** That is about 500 requests, so the peak's blocks are checked as before. At five times, batches fall from about 1,750 to 500, which costs about 2% of a sequencer (derived).

**The whole scenario then passed on the quiet machine**, at `372347f6` on seed 9031, with a p99 of 931 ms and a median of 343, against 1,154 and 411. That is one run each, and the later build has other changes too. So the slack is only 7%.

| there, median and 90th percentile in ms | the leader makes it | a quorum has rebuilt it | has executed it | it is confirmed |
| --- | ---: | ---: | ---: | ---: |
| 469 blocks of requests | 34, 98 | 5, 20 | 39, 89 | 10, 20 |
| 66 blocks with facts | 152, 177 | 2, 3 | 240, 301 | 12, 17 |

Nine blocks were begun twice. Voters take 90 ms longer over a block with facts than its leader does, which we didn't trace: they compare the facts first, and eleven of them hash at once on 32 cores.

### What is left

The slowest requests are those that just miss a block with facts. They wait while it is made, while it is executed again by the voters, and then for the next block.

| option | gain at full load (derived) | why it isn't built |
| --- | --- | --- |
| The leader names a block's body before it executes it, and voters execute beside it | The leader's whole share: 150 to 200 ms | A new message. A leader that runs out of time cuts its block short, so starved voters would execute twice. |
| The same, once the body is final and before it is hashed | About half of that | A new message. |
| A voter compares facts while it executes them | 30 ms | It would execute facts that a cheat has made up. |
| Keeping huge pages [above 896 MiB](huge-pages.md) | Page faults and purges were 4.5% of a sequencer here, against 1.9% for faults at the peak | Ten million wallets would pass their limit on memory. |

## Wrong guesses

- **That `filling_time` was the cause**, since it leaves out the hashing. Only one block in each of the small runs was begun twice, and the whole scenario passes with it unchanged. It may explain that run's nine.
- **That waking could be cut by much.** Of 2,070 runs, about 850 are for messages, 380 for calls and 180 for syncs (derived). Each kind needs fewer blocks, which costs latency, or a change inside the engine.
- **That the dialler wakes an idle sequencer 40 times a second.** It is 4, as [was found before](sequencer-cpu.md#wrong-guesses). Putting the engine's four polls on one beat would save 12 of an idle node's 140 wakings, and about 3% of its CPU (derived). It was not built.

## What would reach the aim

| idea | of a sequencer (derived) | against |
| --- | ---: | --- |
| `avx512-signatures` by default | 9% | [Its library is alpha](patches-on-patches.md#signatures-and-hexadecimal). |
| One nonce for both of a sequencer's pair keys, with the two shares summed before they leave | 5.5% | The library has no call for it, so it is hand-written MuSig2, and a failed signature could no longer be traced to one key. |
| The links on the engine's thread | 3% | A flood from a peer would then delay votes. |
| `curve25519-dalek`'s own AVX-512 backend | 2.5% | It returned wrong points until two releases ago, and needs a flag for the whole build. |
| Fewer certificates | 2% | Above. |
| A cache of decompressed keys | 1.3% | The library's batch takes only bytes. |

All six make 23%, which is the aim with nothing to spare.
