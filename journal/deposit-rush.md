# Where a rush of deposits waits

**`deposit-rush` still fails ([N950](bugs/N950-a-rush-outruns-one-machine.md)). The CPU binds first, and FROST is its largest part. The one change that we kept saves too little to see.**

Timed runs were taken in turn on a virtual machine with 32 EPYC cores and no AVX-512. It ran nothing else, but its host was often busy. No run broke a promise.

```sh
ferry bench scenarios/deposit-rush.toml --seed 9400 --timeline --out out/rush
cargo run --release -p audit --example deposit_stages -- out/rush
```

## The trace

This is `ce519b2e` on seed 9400, its quietest run. Each figure is the median, in seconds, from a deposit's block to the harness seeing that stage confirmed. A wait of 8 blocks needs the Sweep mined within 4 s.

| rushed block | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seen, and planned | 0.3 | 0.6 | 1.2 | 0.7 | 0.8 | 1.3 | 1.2 | 1.7 | 2.2 | 2.0 |
| graph stored | 1.4 | 1.8 | 3.1 | 3.8 | 4.6 | 5.7 | 6.2 | 7.0 | 7.0 | 6.0 |
| Sweep mined | 4 | 4 | 6 | 6 | 6 | 8 | 10 | 10 | 10 | 8 |

The median deposit is planned as soon as it is seen, and Quay set no [budget of work](one-budget.md), so neither the signing window nor the budget held it. The wait grows between planning and storing,
where a plan's graph queues behind older plans' seals at the nine sequencers that stand in. The cluster used 55 to 62 of each block's 64 core-seconds for 13 blocks.

Where the host took CPU away, Quay did set a budget. It then refuses requests and paces deposits, as it is meant to. Every run with a p99 over 12 blocks had one.

## Was there a regression?

Yes, of a block or two. Each cell has the deposits' p99 in blocks, the confirmations' p99 in ms, the sequencers' and operators' CPU seconds, and the seconds that cores waited for the host.
A star marks a wait that also covers the run at a lower priority, below.

| seed | `2f738d6d` | `ce519b2e` |
| --- | --- | --- |
| 9400 | 11; 2,703; 457 and 523; 1 | 11; 2,383; 567 and 483; 9* |
| 9401 | 10; 1,852; 476 and 489; 12 | 12; 3,578; 574 and 502; 44* |
| 9402 | 10; 1,950; 494 and 515; 21 | 16; 5,353; 643 and 596; 279* |

In the two quiet pairs sequencers gained about 100 s, or 3.3 ms a deposit, and operators nothing. That matches what [removing our own ciphersuite](absent-operator.md#the-ciphersuite-was-removed) was expected to cost,
and that is the only change to `signing` before `e57be100`. We didn't bisect. It stays removed, and the build that had it failed all three seeds too.

## The floor

| core-seconds for one rushed block | | how we know |
| --- | ---: | --- |
| The other traffic, and idling | 19 | The blocks before the rush |
| FROST, for 3,000 inputs | 24 | Sequencers spent 330 s more than usual on the rush, of which about 80 was not sealing (estimated) |
| Six graphs, each by 48 signers | 6 | Derived from [a signature's cost](cpu-a-crossing.md#every-cost-against-its-floor) |
| Opening, seeing and minting each deposit in 53 nodes; Keelchain; the users | 23 | The remainder |
| **All** | **72** | 13 full blocks for 10 rushed ones, less the other traffic of three. The machine gave about 60 |

On a faster EPYC the library took 93 µs for a nonce, 371 for a share and 502 to add nine shares up, which is 4.7 ms an input. Nine tenths of that is `k256`'s arithmetic on points and field elements.
The remainder has no large part. In a profile of 4 sequencers and 5 operators on a crowded machine, an operator spent 24% on execution, half of it on addresses' keys, about a fifth on the trie, and 8% on its decisions.

## What we tried

**Kept: each piece of a seal hashes only its own inputs.** A full Sweep's 16 pieces each worked out all 500 sighashes, and kept 32. The gain is within the noise: the host took hundreds of core-seconds from every run.

| seed | before: p99 in blocks, and sequencers' seconds | after | after, with 3-second blocks |
| --- | --- | --- | --- |
| 9403 | 20, 655 | 16, 636 | 13, 704 |
| 9404 | 18, 637 | 19, 630 | 11, 692 |
| 9405 | 17, 621 | 16, 611 | 10, 690 |

**A wrong guess: that 3-second blocks would pass.** They didn't, with about 73 of 96 core-seconds in use. The busy host may explain that, since the 2-second runs beside them got only about 50 of 64.
But Quay made as few as 2 blocks in 3 s while mints, openings and seals overlapped, so a serial stage behind the CPU is not ruled out.

**Not kept: sealing on threads of a lower priority** (`nice` 10). It helps Quay, and not the deposits.

| seed | p99 in, out, confirmation; refused | at the lower priority |
| --- | --- | --- |
| 9400 | 11, 4, 2,383 ms; 0 | 11, 3, 1,782 ms; 0 |
| 9401 | 12, 4, 3,578 ms; 3,416 | 12, 3, 1,905 ms; 0 |
| 9402 | 16, 5, 5,353 ms; 25,222 | 17, 4, 5,177 ms; 7,924 |

A coordinator judges lateness by [its own strain](signing-rounds.md#who-is-late), at the usual priority, so a flood could get an honest sealer accused (reasoned). We ran no fault scenario with it.

**Nothing from the compiler.** A share took 371 µs as `k256` is built, 375 at `-O2`, 377 at `-Os` and 364 with fat link-time optimisation (best of three, on a crowded machine).

## Not built

| option | saves, of 72 (derived) | what it needs |
| --- | ---: | --- |
| [A second rescue leaf, for MuSig2 by the usual nine](absent-operator.md#options) | about 20 | New addresses in every wallet. It is the only option here that brings a block well under 60. |
| Sweeps of 779 rescued deposits, which is what fits, in place of 500 | 2 | A new default for `deposits_per_sweep`, and longer rounds. |
| FROST on `k256` 0.14 | not measured | A release of `frost-secp256k1-tr`, whose 3.0.0 uses 0.13. Inversions are 30% of a seal. |
