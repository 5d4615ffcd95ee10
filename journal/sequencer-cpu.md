# A sequencer's CPU at the peak

## The problem

In the peak cut to 30 blocks, the twelve sequencers took 297 s, against 183 in 0.3.0: [JM1](bugs/JM1-sequencers-take-more-cpu.md). For a crossing to cost 0.45 of that release's, they should take about 110.
**That is missed, and cutting overhead alone can't reach it.** Signing, checking signatures, executing and hashing take about 95 s by themselves, and the changes here touch only the rest.

## Where it went

This is one run of `peak.toml` cut to 15 blocks, with all 64 nodes, on a development build and a shared 32-core EPYC. It met its limits on waits, with a median confirmation of 267 ms and a p99 of 473.
Three sequencers were sampled for 18 steady seconds (`perf record -e cpu-clock -F 599 --call-graph dwarf`). Each of the 8,069 samples counts once, by the names in its stack. That build overstates the generic code of the engine and of HTTP.

Together the sequencers took 5.9 s in each Keelchain block of load, and **2.0 s in each of the drain**.

| | share | s in 30 blocks | floor, s (derived) | what the floor counts, in a block |
| --- | ---: | ---: | ---: | --- |
| secp256k1, mostly MuSig2 | 25% | 45 | 20 | For each of 500 deposits, 18 nonces and 9 sessions at 32 µs, 12 tweaks, and the coordinator's parsing and check |
| ed25519 on requests | 12% | 22 | 20 | 3,500 requests at 15.6 µs, twelve times |
| Executing and the trie | 16% | 27 | 10 | [The rows written in place, and their hashing](cpu-a-crossing.md#every-cost-against-its-floor) |
| Sleeping, waking and the runtime | 13% | 24 | | |
| Links and their queues | 9% | 16 | 3 | 7 Quay blocks of two votes and one round on each link, at 30 µs a message |
| The engine and its files | 6% | 10 | 2 | Two batches of nine votes for each |
| HTTP, served and called | 10% | 18 | 3 | 5,000 reads at 20 µs |
| The pool, streams, confirming and facts | 8% | 15 | about 0 | |
| **All** | | **177** | **58** | |

So 0.3.0's 183 s became 297 in three steps (derived). The drain grew by 32 blocks, which is about 55 s. [Pair keys](pair-keys.md) moved about 35 s of signing from the operators to the sequencers. The other 24 s were not traced, and include the streams' messages.

Counting said more than sampling did. In a second, one sequencer had:

| | counted | needed |
| --- | ---: | ---: |
| Quay blocks, and views | 4.1, 7.1 | 3.8, and 7.1 with turns of 100 ms |
| Votes sent | 143 | 115 |
| Certificates sent | 134 | 0 |
| Messages of the streams | 150 | 45 to 90 |
| Pings, echoes and proposals | 21 | |
| Flushes | 55 | |
| API calls | 56 | |
| Times that a thread was run | 1,410 | |

## The changes

**No change's CPU was timed alone**, since the machine was overloaded tenfold by then. The counts are from `simulated::messages`: seven sequencers, busy, with turns of 100 ms, for each block on one link.
The shares are derived from them and the profile, at about 70 µs for a message that is sent and received, with its wakings.

| change | votes, certificates and rounds | of a sequencer under load (derived) | what it costs |
| --- | --- | ---: | --- |
| Before | 3.9, 2.5 and about 2.4 | | |
| **A vote to skip is not repeated.** The engine follows a leader's skip by itself. At the fourth skip the pacer then fired its timer, which repeated the vote with a certificate. A repeated certificate passes for trouble, so [none was held back](fixed-cost.md) at all. | 3.0 and 0, with the next | 4.5%, with the next | Nothing. With turns of 30 s it gains little. |
| **A notarization is held back if all have voted to finalize its block.** On real processes 15% of the votes to notarize were never cast, since the slowest find the block notarized without them. Few ballots of twelve were then unanimous. | Not seen: simulated blocks take no time | | Nothing: a vote to finalize shows the notarization. |
| **A busy Quay's streams send two rounds for each block**, the second 25 ms before it is due. The leader checks what has come before it selects. | 1.7, from 2.4 | 2% | A round that is over 25 ms late holds up 150 ms of its sender's requests for a block, where it held up 50. Quiet, crowded and distant Quays are unchanged. |
| A block that was voted on is confirmed without being decoded, copied and hashed again. | | 1% | |
| The newest block and its outcomes are served on the calling thread. | | 0.5% | That thread may encode 256 KiB. |

The simulator sends requests through one sequencer at a time, so it has fewer rounds than the 3.3 a block of real processes. In the drain, where little else is done, the first two changes should save about an eighth.

The only comparison on real processes ran both builds side by side, with 8 operators, on the overloaded machine. Both failed, with medians over 2 s, and the new one refused more: 23,224 against 4,768. An optimised build without the changes, run alone there, refused 24,268.
In the drain, with four blocks a second in both, a sequencer sent 49 certificates a second against 89. Starved voters miss ballots, so many are still sent.

## Wrong guesses

| we suspected | we found |
| --- | --- |
| Pools of 32 threads that spin | Each runtime has one worker, and the hashing threads' spinning is 0.2%. |
| Certificates checked twice | 0.3%. The second check shows that clients will accept it, and stays. |
| A slow voter executes a block twice | The replica has one execution wait for the other. |
| The links' dialler wakes 40 times a second, as [resting](resting.md) says | Its code sleeps for 250 ms once all peers are linked. |
| Serving 52 followers | Their streams are small. But nearly each [asked for the head](../crates/quay/client/src/blocks.rs) after every block, which was about a quarter of all calls (derived). |

The first change made the control test of the rejoin rule fail, and we took that for a change in behaviour. It had only moved the random delays: the test missed on one seed of thirteen before, and on one after. [It is mended](changed-tests.md).

## Not built

| option | gain (derived) | against |
| --- | --- | --- |
| One round for each block | 1% more | One late message would keep a whole block's worth of requests waiting, and the p99 would near 700 ms. |
| Busy blocks every 500 ms | A tenth of the cluster | The median rises by 100 ms, and with short turns the leader's timeout is 400. |
| One view in a short turn, or resting in one | 2.5% under load, and a tenth or more of the drain | Only a scaled benchmark gains, and the fault tests would stop meeting turns of several views. |
| Seven of the twelve check each signature | 5% | Four cheats could then get a forgery confirmed, where it takes nine. |
| The signature library's AVX-512 backend | 2% | [It returned wrong points](large-blocks.md) until lately. |
| Nonces sent uncompressed | 4% | The bindings parse only the compressed form. |
| Streamed submissions, and one stream for a member's calls | 2 to 3% | All of HTTP is a tenth, and part of that is proofs and system calls. |
