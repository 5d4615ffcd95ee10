# The seal: nine signatures in script, or one by FROST

**A rescue is sealed with one FROST signature. Everything else keeps the nine in script.** `frost_rescue = false` keeps the script for
rescues too.

## The problem

While any operator is away, every deposit is swept by its rescue path, and each of those inputs carried its own seal: 12 keys and 9
signatures. An input went from 57.5 vB to 374. With one operator of 40 dead, the peak took 197 vB a crossing instead of 104, and
that was after the first of the savings below. Users pay that fee, for a fault that is none of theirs.

## Where FROST pays

| vbytes, 40 operators and 12 sequencers | in script | with FROST | how often, at the peak |
| --- | ---: | ---: | --- |
| A rescued deposit's input | 341.5 | **115.5** | 500 a block, while an operator is away |
| Payout, 200 users | 9,097 | 8,855, derived | about 5 a block |
| Payout, 1 user | 540 | 298, derived | |
| Release, 1 receipt | 411 | 186, derived | under 1 a block |
| Void | 354 | 112, derived | only when nobody pays |

FROST everywhere would save about 1 vB more a crossing. For that, every Payout would need a second round trip and could be spoilt by any one
of its signers, on the path that has the 2 hours to keep. Today a Payout asks all 12 and takes the first 9 good answers. So we didn't build it.

A rescue is different, and this decided the design: **it already waits for 9 named sequencers, twice.** They stand in for the missing
operator in each lot's MuSig2 session, where one bad share spoils the plan, its sender is benched, and Quay plans again. So the same 9
make the FROST signature. Their nonces go with the graphs' rounds and their shares go where the script's signatures went. That adds no round, no
signer and no retry logic, and needs no ROAST.

| also considered | why not |
| --- | --- |
| A script leaf beside each FROST leaf | Both need 9 of the same 12, and a share is as easy to recover as the key that signs in script. A plan's fee is fixed for one size, so falling back means a new plan, and a cheat could force the dear path by spoiling the first. |
| A MuSig2 leaf for each operator and each 9 of the 12 | It needs no shared key and runs on libsecp256k1. But it is 8,800 leaves for every wallet to derive, about 187 vB for most of them (derived), and out of reach at 32 sequencers. |

The tree of rescue leaves was balanced, though Quay always picks the first operator present. Now the first two operators have the short
paths, which saves 32 vB with either seal. An input is 115.5 vB, or 123.5 if the first operator is the dead one, and at most 171.5 if both are (derived).

## The key

The sequencers make it on Quay, in three rounds of requests (`ledger/src/bridge/members/seal_keys.rs`, `signing/src/frost/`): commit to a polynomial,
deal its points in NaCl boxes, confirm. The arithmetic is the DKG of `frost-secp256k1-tr`. Quay is the broadcast that the DKG assumes.

- **Nothing is kept on disk.** A sequencer draws its polynomial and its box key from its own key and the list of members, and the boxes stay in
  Quay's state. So it recovers its share from an empty disk, in 16 ms. The price is that a stolen key gives away the share too, but that key could sign in script anyway.
  Signing nonces are random, in memory, and used once.
- **A key is used only once all 12 have confirmed their shares.** So one sequencer can keep it from being made. The others' logs name a
  bad dealer, and addresses keep the seal in script, which costs bytes and nothing else. There is no complaint round.
- **A replaced sequencer retires the key.** The new roster starts in script and its sequencers make a new one. A reshare would leave old shares good.
  For older addresses, the newcomer [gets its seat's share](share-repair.md).

Rounds of files in the founding ceremony would have given the first roster a key. But they would have cost the founders two more exchanges, and done nothing
after a replacement. A devnet runs the DKG in its one process and puts the result in the genesis.

## What it costs

CPU time to seal 500 inputs, by `cargo run --release -p testkit --example seal_cost`, on a quiet virtual machine:

| | each signer | the coordinator | in all |
| --- | ---: | ---: | ---: |
| In script | 9 ms, for 12 | 129 ms | 0.23 s |
| FROST | 54 + 278 ms, for 9 | 58 + 257 ms | 3.3 s |

That is 14 times as much: the library is built on `k256`, and each signer works through all 18 nonce points of every input. Building `k256` without overflow checks
then took off 10 to 20%. The inputs go in pieces of 32, all at once, so they spread over a signer's threads and no call passes 20 KB.

## On clusters

12 sequencers, 40 operators of which one is dead, and 12 watchers, for 40 blocks. Every run below that finished kept every promise.
The least that a deposit can wait is 7 blocks. The machines are virtual, and differ in speed.

```sh
ferry bench scenarios/operator-away.toml --set frost_rescue=false --out out/away
```

At the peak with 2-second blocks, the nodes on four machines of 8 cores, one run each. [A host](../docs/internals/hosts.md) takes no faults, so here the
operator was frozen by hand, from the first few blocks to the end.

| | vbytes a crossing | slowest 1% of deposits, blocks | of withdrawals | CPU a crossing | sequencers' CPU |
| --- | ---: | ---: | ---: | ---: | ---: |
| Nobody away | 104.4 | 7 | 2 | 17.4 ms | 422 s |
| In script | 194.7 | 8 | 2 | 17.6 ms | 478 s |
| **FROST** | **123.4** | 7 | 2 | 18.9 ms | 593 s |

So FROST removes four fifths of the extra bytes for 7% more CPU, and nobody waits longer. The scenario itself, with 4-second blocks on one
8-core machine for each seal, agreed: 196.9 and 123.0 vbytes, 7 blocks, and 21.7 and 22.1 ms.

### Three cheating sequencers

In `scenarios/spoilt-rescues.toml` two sequencers go silent in the last round and one sends bad shares, from block 8 on. Each cell is the 99th
percentile of deposits' waits, in blocks, of one run on one 8-core machine. The scenario's limit is 14.

| | the peak, 4-second blocks: script | FROST | a quarter of it, 2-second blocks: script | FROST |
| --- | ---: | ---: | ---: | ---: |
| At first | 35 | **never finished** | | |
| Signers drop the work of dead plans (and other savings of CPU) | 17 | 20 | 12 | 29 |
| And sequencers that have failed are chosen last | 9, 10 | 10, 10 | 10, 10 | 12, 10 |

We expected cheats to be FROST's weakness. They found two faults that were there with either seal, and that FROST's CPU made worse.

1. **Signers worked for plans that Quay had given up.** A queued call ran on the state that it arrived in, and the oldest plans go first, so dead plans
   held up their own replacements until those lapsed too. With FROST, Quay slowed to a block in 20 s and the machine ran out of memory. A job now looks
   at the newest state before it starts.
2. **Stand-ins were the first 9 present.** So a cheat was chosen again each time that it came off the bench, while honest spares sat idle. Now those with no
   record go first, and slander can't put one behind a sequencer that is known to have failed.

## A fault of our own

The pieces of a seal are joined by key, and at first so were the MuSig2 sessions. But a roster that only gains a FROST key has the same operators as the
last, so a Sweep of deposits from both got each signature twice and could never be finished. No test of the seal mixed the two. Such rosters now share a session.

## Still open

- On a machine that is short of CPU, a spoilt plan wastes more with FROST. With real 10-minute blocks, a third of a second a signer is nothing.
- A founded bridge's addresses are under its second roster from its first few blocks on.
- With the veto on, most of a rescue is the operators' signatures: FROST takes a Sweep of one deposit only from 1,158 vB to 933.
- Five times the peak has not been run with an operator away.

FROST's CPU has [since been cut](absent-operator.md).
