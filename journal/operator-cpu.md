# An operator's CPU

**The aim was about 100 s for 40 operators in the peak cut to 30 blocks, from 225 to 245.** A third of that was the drain. The rest is spread thin, and no step below saves over a tenth.

Profiles are of a development build on a crowded machine (`perf record -e cpu-clock --call-graph dwarf`). They have the peak's traffic, but 4 sequencers and 16 operators, so signing is understated and a turn at paying overstated.

## Where it went

A light operator took 49 ms a second under load, and 18 with nothing to do. A full one took 125 and 19. So a loaded block cost all operators about 4 s and an empty one about 1.5, and the run had 30 of the first and 50 of the second.

| a light operator, ms in each 2-second block | under load | idle | floor under load (derived) |
| --- | ---: | ---: | ---: |
| Deciding, and checking Quay's facts | 17 | 5 | 1 |
| Asking Keelchain about the mempool | 9 | 2 | 1 |
| The vetoer | 4 | not counted | 0 |
| Signing graphs and Sweeps, and checking the copies | 16 | 0 | 9 |
| Applying entries: about 12,000 writes | 11 | 1 | 4 |
| The log on disk | 6 | 3 | 1 |
| The archive | 6 | 0 | 2 |
| Quay's stream, certificates and calls | 8 | 5 | 1 |
| Keelchain's blocks | 4 | 3 | 1 |
| Sleeping, waking and the rest | 17 | 17 | 1 |
| **All** | **98** | **36** | **21** |

A graph's signature takes a nonce, a session, a tweak and a check: about 130 µs, for 70 signatures a block. With three full operators and a drain of 18 blocks, the floor for the run is about 40 s.

## The drain

A prompt Take leaves the stake in its connector until `take_blocks` have passed, and the drain waits for every connector. So it grew from 18 blocks to 50, and 32 blocks of an idle bridge were charged to the crossings.

| option | against |
| --- | --- |
| Return the stake in the prompt Take, by a new leaf with the seal and no timelock | The stake is 139,000 units, so a day's interest at 10% a year is 38. The sealed input would cost about 2,200 more than today's recovery. Old lots would need the old way too. |
| End the drain at the prompt Take | The audit would see no recovery in a short run, and their bytes would go uncounted. |
| Stop the meter at the prompt Take | Release 0.3.0's figure is of the whole run. |
| Let Quay rest | It does, with the shipped turns. The benchmark's are 100 ms, and five empty blocks a second come of that. |
| **Mine those blocks as fast as Quay sees them** | Chosen. |

While nothing is awaited but the stakes of repaid claims, the harness mines two blocks, waits for Quay to see them, and repeats. Every block and every recovery still happens, and is metered and audited. The report counts them in `drain_blocks_hurried`.
A run with a fault keeps its pace, unless it only kills single members and keeps their disks, since such a run is compared with one that has none. `operator-gone` is one: with production's timeouts its drain has 159 blocks or more.

**This is a gain of the benchmark's, and not of the product's.** It is about 90 s of all nodes' 540, or 2 ms a crossing (derived). It takes back what the benchmark lost when prompt Takes came.

## The changes

| change | gain alone, for all operators in the run (derived from the profiles) | what it costs |
| --- | --- | --- |
| The drain's wait is hurried | 40 s | Above |
| **A small lot that follows a large one in its block has [eight claimants](few-claimants.md)** | 9 s: 70 signatures a block, from 125, in a model of the peak's pools | More lots that only a Redeem reaches |
| **The vetoer wakes on blocks.** It woke ten times a second, copied the state, and woke the driver. | 6 s | Nothing. It judged only at blocks and every 2 s before, too. |
| **A light driver sleeps until the bridge changes.** It decided twice for each Quay block, and on a timer besides. | 6 s | A full operator still decides at each block. |
| Hidden spends are sought among spent lots, and not all 4,000 | 3 s | A set of the lots' outpoints |
| An operator's own deposits are sought twice in a timeout, and not at each pass | 1.5 s | One that Quay learns of late is refunded up to a day later. |
| An attestation's block is checked by a digest in memory, and not by decoding a megabyte | 1.5 s | Nothing |
| A block is fresh for 400 ms. At 300, each of a busy Quay's was followed by a call for the head. | 1 s, and a quarter of the calls to sequencers | A source that holds blocks back is left 100 ms later. |
| A member asks the sequencers for its own address at every tenth search for a twin. Each asking is 12 TLS handshakes. | 2 s, and as much at sequencers | A twin at an address that only a sequencer has newly learnt is found within 5 minutes, not 30 s. |

No check was dropped.

The old and the new build ran side by side once, with 4 sequencers, 10 operators and 22 blocks of the peak. Operators took 61 s and 42, and sequencers 62 and 48. The machine was starved, so both runs missed their limits on waits, and two more operators of the old build had stepped in as full ones.
In the loaded blocks its light operators showed no gain there.

A later profile was of a release build with all 40 operators, on a quiet machine. Deciding and asking Keelchain were 9% of a light operator, where the table above has 27%. Signing and checking graphs were 20%, applying entries 13%, the log 10% and certificates 4%.
An idle block still cost the operators about 1.4 s, most of it for receiving, checking and flushing Quay's five empty blocks a second.

## Claims, and not Redeems

`claimed_coins_share` was 0.88 to 0.98. Credit of under a full lot fits only a few new lots. Four in five of those have other claimants, so after 6 blocks it often redeemed one.
A model of the peak's pools, turns and choices gave about the same range, and compared waits over 8 to 12 seeds. Its turns were two blocks long, which is too long: see below.

| the remainder waits, blocks | least share, in 30 blocks | in 120 | median repayment | its p99 in 120 blocks |
| --- | ---: | ---: | ---: | ---: |
| 6, as it was | 0.88 | 0.91 | 13 | 92 |
| 6, with fewer claimants on small lots | 0.86 | 0.88 | 13 | 92 |
| 36, likewise | 0.89 | not run | 13 | not run |
| **96, likewise** | 1.00 | 1.00 | 13 | 92 |

Only a wait that reaches the operator's next turn helps, since the remainder then goes into a full lot. So while the bridge pays half a lot a block or more, and for 96 blocks after, an operator with ample coins redeems with no less than a full lot. Otherwise it waits 6, as before.
A short run therefore ends with more credit unclaimed. In the model a run of 400 blocks still had a share of 0.999.

**The first rule was wrong.** It held back only what an operator's own full lot had left over, and a real run of 20 blocks had a share of 0.934. A real turn [ends at one lot](idle-credit.md), and many end short of it, which the model lacked.

## Why `quay-alone` costs operators more

They took 101 s against 0.3.0's 57. There, one operator checked a large block's signatures [for all](attestations.md). Now each of the three that attest checks them itself, and that scenario has only four operators.
Two more checks of 1.2 million signatures, at 17 µs, are 41 s (derived). With 2,000 transfers a second, release builds spent half of a full operator on signatures, and the light one took a fifth as much as a full one.
We left it: the cost is the same three checks with 40 operators or 160, and sharing them would bring back the machinery that attestations replaced.

## Wrong guesses, and what is left

- **That one cost would stand out.** The largest single thing that a light operator does, decoding and inserting rows, is under a microsecond a row.
- **That a longer wait would cure the Redeems by degrees.** Up to 36 blocks it hardly helps, since a short run's last operators see no new lots.
- Not built: refund keys kept as bytes (2% of a light operator). Decoding is what rejects a bad key today, so each use would need a check.
- Not built: deriving a graph once (1.3%). The second derivation is from the mirror's own rows, which is what shows that the mirror can make a Challenge.
- Not built: flushing no empty block (6% of an idle operator). An operator's newest block is [evidence](old-images.md) against sequencers on old disks.
- Not built: leaving `deposits` and the links between withdrawals out of the bridge log. That is the one large step left, but the archive and the signers read those rows.
- Not built: looking at the mempool less often once an operator's own Payouts wait in it. At five times the peak, deciding and asking are 27% of a light operator, and no scan of a table shows. By the code, each operator with a batch of its own looks every 25 ms until the block. A longer pause would notice evictions later, and needs the pinning scenarios run against it.

Not run at that time: `thousand`, 160 operators, ten million wallets, ten times the transfers at the peak, and the peak with an operator dead. Our one run of `operator-gone` was on a starved machine, and gave no verdict.

## A second pass, in release builds

**The aim was 2.5 s a block for operators and watchers, from 3.5. It is missed: about 3.25** (derived). A light operator takes 8 to 11% less, and full ones and watchers about what they did.

Odd and even operators of one bridge ran two builds, so both had the same noise. That was 12 sequencers and 40 operators at the peak, on ten cores whose host was overloaded, over 25 s.
A light operator took 54.7 ms a second before, and 48.5 after. But 3 of those 11 points are in signing, which didn't change, so the two halves had unequal work.

| a light operator, samples in that run | before | after | change, and its gain alone |
| --- | ---: | ---: | --- |
| Signing graphs, and checking their copies | 62 | 53 | None |
| Sleeping and waking | 37 | 30 | [One beat](waking-together.md), and fewer looks: 2.5% together |
| Deciding, and asking about the mempool | 36 | 30 | **A lull while others are ahead in line**: 2.2% |
| Applying entries | 33 | 30 | None |
| Hashing them | 3 | 1.5 | **An entry keeps its digest**, where three parts each hashed it: 0.5% |
| Stores | 19 | 15 | **Light blocks in parts**: 1.4%. It writes 1.08 MB/s in place of 1.70. |
| HTTP/2 | 21 | 21 | |
| Keelchain's blocks and HTTP/1 | 18 | 16 | |
| The archive | 15 | 15 | |
| Certificates | 7 | 8 | |
| The rest | 27 | 26 | |
| **All** | **278** | **244** | |

The profile has about 5,000 samples of each half, so a gain is good to about half a point.

**The lull** covered only batches whose Payout was waiting. While one had none, every bystander asked Keelchain five times a second until its own turn, up to 8 s later. It now asks again when half of the time to its turn has passed.
In `lulls::` the operator in place 35 looks 11 times in 71 ticks, and its Payout is in the mempool one tick after its turn.

**Parts.** The Quay block that brings a Keelchain block's facts has an entry of 600 KB. redb rounded that up to a megabyte, which overflowed its cache, so it was written, read back for its checksum, and written again.
Parts of 32 KiB each fill a page. A flush also looked for old blocks to drop, which read the oldest rows from the file each time. It now looks only when there are some.

### What is in the entries

| table, in one block of the peak | rows written | removed | kB |
| --- | ---: | ---: | ---: |
| `withdrawals` | 3,200 | 1,000 | 344 |
| `deposits` | 1,040 | 520 | 157 |
| `watches` | 1,040 | 520 | 78 |
| The facts | | | 72 |
| `plans` | 2 | 2 | 51 |
| All others | 700 | 1,550 | 73 |

A withdrawal is written when it is made, when it is batched if that is later, when it is paid, and when a neighbour in its account's list comes or goes. Only the last could be left out, by a table of links that clients would have to prove too. That is under 2% of a light operator (derived).

### Tried, and left out

| trial, on some operators of one bridge | CPU | why not |
| --- | ---: | --- |
| One worker thread, not two | 1.7% less, over 100 s | One slow task would then hold up heartbeats. |
| Keeping freed memory for 20 s | 2% less, within the noise | 309 MiB against 255 |
| No huge pages | 4.5% more | It takes 169 MiB against 255, so it stays the rule for large nodes only. |

- **Wrong guess: that wake-ups were the large cost.** One worker saved a fifth of them, for that 1.7%. Much of what a profile charges to the allocator, the trees and the kernel's locks is probably cold caches, with 64 processes taking turns.
- Not built: checkpoints half as often (1.3%). A restart would replay twice as much.
- Not built: the archive's postings from rows that are decoded already (1%), and cheaper JSON for a look at the mempool (1%).
- What is left is a fifth signatures, and a dozen costs of 3 to 12% whose parts are each under 2%.
