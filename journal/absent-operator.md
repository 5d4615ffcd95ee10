# What an absent operator costs a deposit

**In CPU it no longer shows. In bytes it still doubles a deposit's input. `deposit-rush` has not been seen to pass with 2-second blocks.**

Every figure is from one run on a 32-core EPYC that was shared with compilers, at load averages of 50 to 200.

## The problem

With an operator away, each deposit is rescued, and nine sequencers [seal it with FROST](frost-seal.md). In a profile of 3,000 such deposits a block, FROST
took 8.4 ms a deposit, a quarter of all CPU during the rush. A third of that was squaring field elements. A signer took a square root to read each of 18 nonce points,
and then the library took an inversion to encode each one again for a hash. It also multiplied the generator with no table, three times a signature on average.

## Options

| | signing a rescued deposit, all nodes | verdict |
| --- | ---: | --- |
| As it was | 8.4 ms, measured in the cluster | |
| **Whole points from the aggregator, and a point type that keeps its encoding** | **3.5 ms**, measured likewise | Chosen, and then [cut back to the whole points](#the-ciphersuite-was-removed). MuSig2 by 40 operators takes 3.8 (derived). |
| The seal in script | 0.6 ms, by `seal_cost` | 3,000 inputs of 341 vB don't fit in a block. |
| FROST with summed nonces, from `schnorr_fun` | about 2 ms (estimated) | Its authors say that it has had little review, and it would hold the seal's shares. |
| A second leaf, for MuSig2 by the usual nine | about 0.9 ms (derived) | Every wallet would derive new addresses differently. |

`frost-core` is generic over its group, so a ciphersuite of our own gave it one whose points remember the form that they came in, and whose generator is multiplied by libsecp256k1.
Hashes and the challenge are the library's own. The one step that had to be restated is BIP 340's negation of the nonces. A test holds 384 nonces and shares equal to the library's, byte for byte,
and the aggregator still runs the library's ciphersuite and verifies each signature. The price is `frost-core`'s `internals` feature, so its minor version is pinned, and a second round of 37 KB a piece in place of 19.
What is left is mostly the nine-point multiplication that RFC 9591 asks of each signer.

Two repeats went too. Their shares of the old profile are given, and neither was timed alone. Every node chose the sealers afresh for each deposit of a pool (1.0%).
Each sealer looked up all of a plan's deposits for each piece of its seal (1.3%).

## Healthy and absent

12 sequencers and 40 operators on 12 cores, with 700 deposits to new addresses in each of ten 2-second blocks, and no other traffic. CPU a deposit is that of all nodes over nine
steady blocks, less 3.5 s a block for the idle cluster. "After" also has other changes that had landed by then, so compare within a pair.

| | before: healthy | absent | after: healthy | absent |
| --- | ---: | ---: | ---: | ---: |
| CPU a deposit, ms | 20.1 | 22.8 | 19.1 | 18.8 |
| Sequencers in the whole run, s | 83 | 137 | 78 | 105 |
| Operators, s | 150 | 117 | 136 | 103 |
| vbytes a deposit, with its payment | 218 | 276 | 219 | 276 |
| Wait in blocks: median, slowest 1% | 7, 8 | 8, 8 | 7, 8 | 7, 7 |

We had expected the old total to be far over a quarter more. It was 13%, since operators sign no deposits meanwhile. The harm was that the work fell on nine nodes that also run consensus.

## The rush

| `deposit-rush` | cores | slowest 1% of deposits (limit 8) | of confirmations, ms (limit 1,000) |
| --- | --- | ---: | ---: |
| Before; 4-second blocks, 8 of them rushed, 300,000 wallets | 12 | 17 | 30,680 |
| After; 5-second blocks, 6 rushed, 300,000 wallets | 12 | 8 | 1,043 |
| After; as it is | about 19 of 32, and compilers had the rest | 17 | 16,636 |

The second row shows that no window, pool or Keelchain block binds at 3,000 a block. The third failed. Nobody honest was accused in it, and no deposit was refunded. Its CPU adds up to about 50 s for each rushed block
(derived), of the 64 that a quiet machine has. It also found [a fault in the audit](advances-under-stress.md#a-mistake).

## The healthy path gained nothing

At the peak, MuSig2's sessions are 6.8% of all CPU, nonces 6.1%, checking graphs 2.1%, tweaks 2.3% and the coordinator's reading of nonces 1.3%. All of it is inside libsecp256k1.

- **Build options.** `-O2`, `-O3`, its assembly and x86-64-v3 gave 25 to 36 µs a nonce and 26 to 36 a session (best of 100), in a different order in each of two runs.
- **Converting between its two versions** was suspected of the square roots. It has none, since it goes by whole points. They came from reading nonces and refund keys, and from checking each withdrawal's key twice.
- **Not built: whole MuSig2 nonces**, 2.7%. They need the library's private layout, which is [why they were undone](patches-on-patches.md#nonces).
- **Not built: the processor's SHA-256 inside the library**, about 0.6%. The bindings lack that call, so it takes more `unsafe`.
- **Not built: tweaking by the generator's table**, 13 µs and an addition against 20. A signer needs the library's own result, so only about a quarter of the nodes would gain.
- **Not tried: lots of 1,000 coins.** That would halve the graphs at the peak, for about 4% (derived), and double what an operator fronts before it can claim.

## The ciphersuite was removed

[An independent review](runs/review-of-speed-work.md) judged it to be hand-written cryptography, which the project forbids. Signers use the library's ciphersuite again, and only the whole points remain.
Every "after" figure above was taken with our own ciphersuite. Without it, a rescued deposit's signing should cost about 7 ms (estimated, not timed).
