# Work that doesn't grow with the vault

## The problem

An idle operator used three times the CPU with 40,000 lots that it did with 4,000. At each pass it went through every lot to find its own claims, its Takes,
spends that Quay never approved, and a lot for its credit. The vetoer copied every lot's outpoint at each block, the operator whose turn it was looked at every lot for
migrations, sequencers did so for early Takes and seals, and Quay did so at each payer's turn.

## The options

| | for | against |
| --- | --- | --- |
| Index tables in Quay's state | Clients could prove them | New rows to hash and convert. A forged snapshot could make them disagree with the lots, and so hide a lot from a defence. |
| An index in each role, fed by `changes_since` | No change to the state | Quay's own steps can't use it, and every caller of a pure function must carry one. |
| Indexes that each write to `lots` updates | Always current | Every place that writes or restores a lot must remember to. |
| **Indexes carried by the state, and derived from `changes_since`** | One copy of the logic for Quay and all roles, shared between forks | A difference of two tables at each block |

Only the last was built. The index keeps the version of `lots` that it was made from. The end of a block and a restore bring it up to date, and `State::vault` applies any
later difference to a copy. So a forgotten update can cost time, but never an answer. Keeping it up took 0.01 of the operators' 260 CPU seconds at the peak.

Questions about signers, rosters and used Escapes are asked of one sample for each group of lots that are alike. A founding vault is one group. Each of Quay's stake trees
and each set of signers makes another.

The search for unapproved spends has two inputs, so it follows both: the lots that changed, and the spends of new blocks (`spent_lots.rs`). After a reorg it starts again.

## The result

Four sequencers, four operators and one watcher with no traffic, 2-second blocks, `--set lot_max=40000000000`, and `locked_coins` of 1.6 or 16 million. The figures are from `timeline.csv`, blocks 9
to 39. The machine was shared, so each pair ran at the same time, and only figures on one line compare well.

| CPU ms a block, for each node | operator, 4,000 lots | 40,000 | sequencer, 4,000 | 40,000 | watcher, 4,000 | 40,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 41.3 | 124.4 | 83.8 | 98.1 | 6.0 | 6.3 |
| after | 24.2 | 28.6 | 62.3 | 78.0 | 3.7 | 3.7 |
| after, again, and under `perf` | 27.9 | 27.6 | 77.6 | 77.1 | 4.3 | 3.7 |

The two later pairs disagree by more than the difference that is left, so the profile of the last is the better measure of that. Two things still grow:

- **The check of the invariants**, every 30 seconds, visits every row on purpose. It is 0.5% of an idle operator with 4,000 lots, and 5.6% with 40,000. We kept it as it is: an incremental check would lean on the
  bookkeeping that it is there to doubt.
- **A sequencer's gathering of facts** looks up every watched output at each Keelchain block: 0.3% of an idle sequencer, and 2.0%. Going by the block's spends instead would miss an output that Quay begins to
  watch after its spend was mined, so it needs an index of its own. It was left.

Some rarer work still visits many lots: ranking all that an operator's credit can pay for, an exiting operator's blockers, the lots that are due while a migration lasts, the start of Escapes, and a start.

At the peak with 4,000 lots, these passes took 7.6 CPU seconds of the operators' 282, and now take 0.4: **0.30 ms a crossing**. `large_vaults::` counts the rows that idle operators read with 120 lots and
with 1,200, and wants the same number. With 30 and 300 it failed, at 29,660 against 43,160, until the search for migrations was changed too.

## Repeats in signing and execution

From the same profiles (`peak.toml` cut to 16 blocks, 23,947 crossings, on 12 cores of a shared machine):

| | CPU seconds before | after | ms a crossing |
| --- | ---: | ---: | ---: |
| A signer derived each graph twice more, to see that its mirror would give the same one. It now compares the rows that the graph is derived from, and derives only if they differ. | 5.4 | 0.9 | 0.18 |
| Executing a withdrawal priced it twice, and each time took a square root to see that its key is on the curve. | 7.4 | 3.7 | 0.15 |

The mirror has rosters of its own, and so its own cache of tweaks. That is why its derivation had repeated every multiplication.

## Wrong guesses

We expected something from libsecp256k1's build. A signer's nonce, parsing and session took 59 to 62 µs with each of `-O2`, `-O3`, `-O3 -fno-tree-vectorize`, the x86-64 assembly and
`-march=x86-64-v3`. The tables that MuSig2 uses are already the largest that the library ships. Nothing was changed.
