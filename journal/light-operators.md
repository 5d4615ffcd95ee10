# Light operators

**Most operators apply only the certified changes to the bridge's own tables. Three execute everything, and attest.** Figures marked *prototype* are from an independent review's throwaway build of 2212981f, in which nothing committed to the changes and nobody attested.

## The problem

Each of 40 operators executes every request and hashes the whole state. That is a quarter of a crossing's CPU, and it grows with transfers, which no operator needs. At 140,000 transfers a second, each would need a sequencer's machine.

They do it for one reason: so that nine sequencers with no operator can't rob the vault by certifying a false state.

## Options

| operators | ms a crossing, from 11.4 (prototype) | nine sequencers alone | verdict |
| --- | ---: | --- | --- |
| Execute, and keep no trie | 9.9 | Can't rob | Still grows with transfers |
| Believe the certificate | 8.4 | **Rob the vault** | Weakens a trust row |
| **A few execute and attest, and the rest apply the bridge's changed rows** | 8.5 | Can't rob | Chosen |

And for what authenticates the changed rows:

| commitment | against |
| --- | --- |
| A new field in the header | Every client, and every saved proof, then has two kinds of header. A light operator reads every header. |
| A leaf among the block's outcomes | One proof for each block, even if it changed nothing of the bridge's. |
| **A running hash, in a row of the state** | Chosen. No format changes. Blocks of transfers cost a light operator nothing, and one proof at the head checks any backlog. |

## The design

**The bridge log.** A block that has facts or writes a `bridge` table makes an entry: its height, the facts, the events about operators' money, and those writes. Execution folds the entry into one row. Accounts, policies, keys and addresses are `full` tables.
Reading a table that a light state doesn't hold is a defect that panics, never an empty answer. The few things that an operator needs of its own account are copied to a bridge table.

**A light block** is a header and its entry. The last of a run has a Merkle proof of the log's row, so each run is checked as it comes, and no junk waits in memory. Every node's log holds both forms, so serving a light follower reads no request.
A light replica takes every header, and checks each entry as it would a snapshot: no row that graphs are derived from may change.

**Attestations** say which state may be drawn on, and who is full. They have [their own entry](trust-in-quay.md).

**Becoming full** (`follower/kinds.rs`). Sequencers keep a second checkpoint, at or below the attested block, and every block since, within the bound of 16 GiB. A light operator downloads it, and executes up to its own head while it goes on following, fronting and signing. It holds the light stream back only for the last 8 blocks.
It takes no checkpoint above the block that it trusts, and each block must be of its own chain of headers. So a forgery that no entry shows is found then.
It turns light only once a quorum of sequencers offer such a checkpoint.

Beyond that bound it is quarantined until its owner consents. At 140,000 transfers a second the bound is 14 minutes, which is why stepping in counts bytes too.

An empty disk downloads an attested checkpoint, checks each piece, and keeps only the bridge's rows.

| first design | built | why |
| --- | --- | --- |
| Entries are fetched backwards from one proof at the head | Forwards, with a proof in each run | One stream then serves both kinds, with its checks for slow, stale and forking sources. |
| A light operator reads no headers but the newest | It takes all | An attestation names a block, and only headers link that to the snapshot that the operator began from. |

## Under each trust row

| who cheats | result |
| --- | --- |
| 39 operators | Certified entries are true, since honest voters executed them. Withholding attestations makes the honest operator full, and no payout waits for that. |
| 6 to 8 sequencers, with operators | Each certificate still has an honest voter. Forks end as today, at the first rogue seal. |
| 9 sequencers | They can have forged withdrawals fronted, as a forged snapshot can today. Nobody attests that state, so the vault pays nothing. An old attested state with a new valid future is a fork. |
| 9 sequencers and an operator | They rob the vault, as today. |

A light operator still checks the facts about Keelchain's tip and the bridge's own outputs, watches for rogue seals, saves every graph, and keeps the archive. It keeps the newest certified header too.

## What it costs

Fewer nodes hold whole blocks, so recovery from old disk images needs a full node. A light operator can prove a block that it can't supply, so owners must be able to consent past such a block, and the trust table must say so. A light operator's machine must have room to become full. A draw waits one more Quay block.

## What an attack on paper found

An independent review finished no theft from the vault, but found that the first draft weakened two trust rows. The design above has its mends.

| first draft | attack |
| --- | --- |
| Operators stepped in by Keelchain blocks, in doubling groups | Above about 58,000 transfers a second, the blocks are pruned before the last honest operator's turn. It is then quarantined, though it never stopped. |
| Any full operator could start from an attested state | With the veto on, nine sequencers and one operator attest a forged state, and the guard vetoes nothing. |
| Quay kept the newest attestation of a true block | One cheat attests with a false log hash, and all forty become full. |
| One proof at the head checked the backlog afterwards | A sequencer feeds junk until memory runs out. |
| A draw that waited one block made more operators full, for a day | Ordinary stalls would have undone the saving. |
| Deposits' rows were left out | The archive and the signers read them. |

A second reading, of the code, found one more. A light operator kept recent states by the height that they gave for their own target, and compared only the log's hash. A forged snapshot can give any height and any hash, so one that came just after a true attestation could pose as the attested state, and reach the vetoer. The block's digest is now compared too.

## On real processes

`light::` kills seven of eight operators, or has them withhold or falsify attestations. The last pays within the 2 hours, becomes full and takes a lot, also after an absence in which the sequencers restarted.

`forged_entries::` gives all 12 sequencers' keys to a test. It forges a balance, writes attestations into the state, seals whatever follows, and offers no checkpoint. Light operators front the forged withdrawals, and Quay approves their draws, but none signs one. Its control signs the same attestations with one operator's key, and then they do.
It is no scenario file, because the audit keeps Quay's books itself, and rightly fails any run with a forged balance.

## Measurements

**The aim of 0.45 of 2212981f's CPU a crossing is missed: it is 0.87.** These are the peak cut to 30 blocks, built with `--release` and run in turn on a 32-core EPYC, on seeds 6201 to 6203. The new build is `d28d9c9c` with the cache of refund keys below, so it also has pair keys, few claimants, request streams and pipelined views. All six runs passed.

| | 2212981f | new |
| --- | --- | --- |
| ms a crossing | 14.3, 16.2, 16.0 | 13.9, 14.4, 13.6 |
| Operators, s | 426, 475, 475 | 284, 296, 279 |
| Sequencers, s | 204, 231, 227 | **323, 331, 318** |
| Blocks of drain, whose CPU counts too | 18, 18, 17 | **49, 52, 48** |

The host took CPU from the old build's two slower runs. The quietest pair gives 0.95.

- **The drain is 31 blocks longer.** It waits until each Claim's Take connector is spent. A prompt Take leaves that to the stake's recovery, so the run idles after everyone is repaid. By the profile below, those blocks add about 1.5 ms (derived).
- **We didn't trace the rest of the sequencers' rise.** Before streams, pipelined views and pair keys, with the same long drain, they took 231 and 233 s on another machine. Profile that next.

`five-times-peak` **failed** its one run, on seed 6204, at 7.8 ms a crossing. It carried 6,637 crossings a block and refused 338,754 requests. Waits were 13 blocks in and 7 out, and the median confirmation took 1.4 s, since Quay made only 2 to 4 blocks in each of Keelchain's.

### Where the CPU went

This is 30 steady seconds of the peak at `3a12c0d4`, which has light operators and few claimants but none of the other three. It is one run of a development build on a crowded machine, scaled up from 13 processes (`perf record -e cpu-clock -F 299 --call-graph dwarf`). The samples cover about four fifths of the report's CPU. Floors are the independent review's.

| ms a crossing | 12 sequencers | 3 full operators | 37 light ones | all | floor, with pair keys |
| --- | ---: | ---: | ---: | ---: | ---: |
| MuSig2, graphs and addresses | 0.18 | 0.12 | 1.45 | 1.75 | 0.93 |
| Parsing keys | 0.05 | 0.01 | 0.21 | 0.27 | 0.1 |
| ed25519 on requests | 0.43 | 0.12 | 0 | 0.55 | 0.15 |
| The trie | 0.39 | 0.09 | 0 | 0.48 | 0.13 |
| Executing, or applying entries | 0.38 | 0.11 | 0.22 | 0.71 | 0.11 |
| Consensus, following Quay, disk | 0.55 | 0.03 | 0.35 | 0.93 | 0.1 |
| Keelchain and decisions | 0.04 | 0.03 | 0.44 | 0.53 | 0.07 |
| HTTP, waking and the rest | 0.85 | 0.06 | 0.53 | 1.44 | 0.07 |
| **All** | **2.9** | **0.6** | **3.2** | **6.7** | **1.7** |

An idle Quay cost 1.4 ms on the same scale, with these short turns.

| change | gain alone, ms a crossing |
| --- | --- |
| Light operators | 3.8 (derived): in that run a full operator took 0.19, and a light one 0.087. Encoding light blocks costs the sequencers under 0.01. |
| A cache of parsed refund keys (`parsed_keys.rs`) | At most 0.21, which is what light operators spent parsing them. It was not timed by itself. Keeping the keys as bytes would save the first parse too, but changes a type that every client uses. |

[Later work](operator-cpu.md) woke the vetoer and the driver on events, and shortened the drain.
Not run: `full-house`, `thousand`, 160 operators, and a light operator's memory and CPU with ten million wallets or ten times the transfers.

Since then, at `372347f6`, `ten-million-light` passed once. A light operator took 143 MiB at block 10 and 183 at block 65, against an aim of 256, and was still growing by about 0.7 a block.
It took 1,024 at block 0 and 286 at block 5, since it starts as a full one on a genesis that holds every wallet. The peak with 160 operators passed at `75e31bc7`, and `thousand` at `59c5cdb0`, with watchers of 50 MiB.
