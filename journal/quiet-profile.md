# Every cost of a crossing, in a release build

**The aim of 0.45 of release 0.3.0's CPU is missed: a crossing at the peak takes about 0.62** (derived from 20 blocks). The loaded blocks alone take more than the aim allows, and no one cost in them is over a fifth.
**Five times the peak failed where it was profiled, with only ten cores to itself.** On an empty machine it [carried its whole load](#five-times-the-peak), but that run has no profile.

[Earlier profiles](sequencer-cpu.md) were of development builds on a starved machine. These are of a release build of `569fc87e`, with all 64 nodes, on a 32-core EPYC virtual machine, on seed 7101.

```sh
ferry bench peak20.toml --timeline --seed 7101 --out out    # peak.toml cut to 20 blocks
perf record -a -e cpu-clock -F 99 --call-graph dwarf,24576 -- sleep 8    # once the timeline has 9 lines
```

Neither run had the machine to itself. At the peak, other work held 13 cores and 14 were idle. At five times, other work held 16 to 21 and about 3 were idle.
Each column of the table has 2,300 to 3,600 samples, so a row of 0.2 s is good to about a tenth of itself. A sample counts once, by the names in its stack. The shares are scaled to the timelines' totals.

## The peak

It passed, at 9.1 ms a crossing and 275 s: 159 for sequencers, 111 for operators and 5 for watchers. A loaded block took 9.2 s, and the drain 93 s.
So 30 blocks would take about 367 s, or 8.1 ms a crossing, against [0.3.0's 13.0](runs/redesigns.md#the-peak-cut-to-30-blocks) on another day. The aim is 265 s, and the loaded blocks are 275.

| CPU seconds in each 2-second block | peak: sequencers | operators and watchers | floor | no traffic | five times, overloaded | its floor | what the floor counts |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| MuSig2, seals and graphs | 1.18 | 0.64 | 1.0 | 0 | 2.4 | 4.8 | 19 nonces and 11 sessions a deposit, and 70 signatures for each operator |
| ed25519 on requests | 0.75 | 0.20 | 0.8 | 0 | 1.4 | 4.1 | 15.6 µs in each of 15 nodes |
| Parsing keys, and tweaking addresses | 0.12 | 0.09 | 0.15 | 0 | 0.5 | 0.7 | A square root for each payee, and a tweak for each new address |
| Checking certificates | 0.03 | 0.14 | 0.05 | 0.2 | 0.1 | 0.05 | Nine votes for each of 7 Quay blocks, in 52 nodes |
| The trie | 0.59 | 0.11 | 0.2 | 0.05 | 2.2 | 1.1 | Its SHA-256 |
| Executing, and applying entries | 0.47 | 0.43 | 0.4 | 0.2 | 2.1 | 1.9 | Rows written in place |
| Logs and archives on disk | 0.09 | 0.54 | 0.1 | 0.15 | 0.4 | 0.6 | Each byte written once |
| Following and asking Keelchain | 0.12 | 0.36 | 0.1 | 0.2 | 1.3 | 0.5 | Each block read once by each node |
| Deciding | 0 | 0.26 | 0.05 | 0.1 | 0.9 | 0.2 | One pass for each change |
| The engine, its links and its files | 0.74 | 0 | 0.2 | 0.9 | 0.8 | 0.2 | Two votes and a round on each link, for each block |
| The pool, streams and confirming | 0.35 | 0.06 | about 0 | 0.1 | 1.0 | about 0 | |
| HTTP and TLS | 0.63 | 0.22 | 0.1 | 0.95 | 2.3 | 0.5 | 20 µs a read |
| Sleeping, waking and the rest | 0.55 | 0.50 | about 0 | 1.2 | 1.3 | about 0 | |
| **All** | **5.6** | **3.5** | **3.2** | **4.1** | **16.7** | **14.7** | |

The floors are derived, from those of [sequencers](sequencer-cpu.md#where-it-went), [operators](operator-cpu.md#where-it-went) and [execution](execution-cost.md#where-it-goes).
The overloaded run carried about half of its traffic and swept few deposits, which is why some of its rows are under their floors.
The profile with no traffic is of 4 s in the drain. It caught the members' search for twins, whose TLS handshakes overstate its HTTP by about 0.4 s.

Cut another way, the peak's samples are 19% libsecp256k1, 12% `curve25519-dalek`, 18% the kernel and 6% the allocator. Page faults are a quarter of the kernel's part. With no traffic the kernel is 38%.

**A block with no traffic costs 45% of a loaded one.** With the benchmark's turns of 100 ms, Quay makes 12 empty blocks in 20 views in that time, and only 8 or 9 blocks under load. A bridge with the shipped turns [rests](resting.md), and doesn't pay that.

## Five times the peak

This was `five-times-peak.toml` cut to 12 blocks and a drain of one, so its unfinished work says nothing. But it carried 4,051 crossings a block of 7,500, and refused 130,059 requests.

| what the timeline and the samples show | what follows |
| --- | --- |
| The nodes, Keelchain and the users had about 10 cores together. Compilers and simulations had 16 to 21. | Those ran at the lowest priority, but the kernel's autogrouping weighs each session alike, so `nice` didn't protect the run. |
| No thread of any node used over a tenth of a core. | No one stage was saturated. |
| The pool reached 38,000 in three blocks. Quay then confirmed two blocks in 8 s, over 17 views, with its timeouts stretched. | Probably large blocks were late for their views. The run kept no logs to confirm it. |
| The governor then rationed requests, and the pool fell to about 2,000. | That is the refusals. |
| Batches waited up to 4 blocks. Deciding and asking Keelchain were a third of an operator, against 18% at the peak. | Overload adds work of its own, since every operator offers for a late batch. |

A later run of `ceaf919f`, cut to 16 blocks and on an empty machine, carried 7,493 crossings a block and refused nothing. It took 5.3 ms a crossing, and its confirmations' p99 was 874 ms against a limit of 1,000.
On hosts that withheld 80 and 330 s of CPU, the p99 was 1,008 and 3,810 ms. To gain slack, look first at a leader's `filling_time`. It leaves out the hashing, which with 4 million wallets takes longer than executing.

In that run a block's cost rose from the eighth on: from 19 s to 25 for sequencers, and from 9 to 16 for operators. We looked for a scan of a growing table, and **neither profile shows one**.
The peak rises then too, from about 5.0 s to 5.7 and from 2.8 to 3.7, and is flat after block 14. That is when the first crossings are buried, so that minting, receipts and the archive begin. Whether five times the peak also levels off was not seen.

## The changes

None changes a byte that is stored or sent, or any timer. **None was timed on a whole bridge**, where their sum of under 2% is within the noise.

| change | gain alone, of all nodes at the peak | how we know |
| --- | ---: | --- |
| **A release builds `curve25519-dalek` without overflow checks**, as its authors do. Tests keep them. | 0.8% (derived) | Batches of 9 to 1,000 signatures took 3 to 17% less, and 7% in the middle. Both builds ran at once on one core, four times. |
| **The encoder leaves room after a long run of bytes.** A light block's Merkle path doubled its buffer and copied its entry again, for each follower and each log. | Up to 0.6% | That reallocation's share of the profile |
| **A Keelchain answer is read into a buffer of its announced length**, up to 8 MiB. | Up to 0.3% | Likewise |

## What failed, and wrong guesses

- **Twice the spare room in the trie's small shards.** Compaction and its page faults were 2.3% of the profile. In `crossing_cost`, at the peak's traffic, the change cut 89 compactions in 30 blocks to 30.
  But making blocks took 113.9, 104.7 and 115.7 ms against 115.7, 107.9 and 114.7, for 20 MiB more. The profile had probably caught the one wave of compaction that follows a start.
- **That the library's overflow checks cost nothing.** [Two](cpu-a-crossing.md#what-didnt-work) [trials](large-blocks.md) had found them within the noise. Running both builds at once on one core gives them the same noise. Building it as one unit added nothing.
- **That libsecp256k1 was being wasted.** Its tables are the largest. Blinding is 0.7% of a sequencer, and is a defence. Its square roots are 4% of all nodes, and nearly all are of points that another node sent.

## What is left to try

No one of these reaches the aim, which needs 100 s. All together might.

| idea | s of 367 (derived) | why it isn't built |
| --- | ---: | --- |
| Resting in short turns, or one view to a turn | 50 | Only a scaled benchmark gains, and it changes the timing of every fault test. |
| Busy blocks every 500 ms | 30 | The median confirmation rises by 100 ms. |
| `avx512-signatures` by default | 17 | [Its library is alpha](patches-on-patches.md#signatures-and-hexadecimal), and only some processors gain. |
| `--profile production` | 7 to 15 | It triples the build. |
| The links on the engine's thread | 10 | Strangers' handshakes could then delay votes. |
| Keeping freed memory for longer | 5 to 8 | Zeroing pages is 3.8%, and large buffers seem to be returned and fetched again. It costs memory, and [an earlier trial](cpu-a-crossing.md#tried-and-left-out) showed nothing. |
| Nonces as whole points | 6 | It changes a message, and [relied on a layout](patches-on-patches.md#nonces) that the library doesn't promise. |
| A cache of decompressed ed25519 keys | 3 | The library's batch takes only bytes. |
