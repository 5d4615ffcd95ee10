# The scenarios in January 2027

72 scenarios were played once each, on their own seeds, by a release build of `d5af2fae`. **64 passed.** No run broke promise 1, 2, 4 or 5.
They were those of `scenarios/check/`, which both checkers judged, and `bribed-miners`, `first-light`, `lost-sequencer` and `smoke`. Several ran at once, on 32 cores that were also compiling.

| failed | how | cause |
| --- | --- | --- |
| `thin-operators` | 392 withdrawals were late with no excuse | [N878](../bugs/N878-late-batches-take-the-coins.md), which [the release has too](../poor-operators.md#wrong-guesses) |
| `replaced-among-liars` | One was refused while lanes were idle | [N879](../bugs/N879-no-room-after-a-reorg-of-moves.md) |
| `away-past-history` | 889 were late, and 146 in a second run that was made for its logs | [N895](../bugs/N895-replaying-a-flood.md) |
| `carried-payouts`, `fast-blocks`, `handovers-and-crashes` | Some were late. Quay stalled for up to 11 s | Not traced. Probably their nodes were starved |
| `lone-operator`, `attesters-vanish-with-books-open` | Only the second checker objected | [Its rules were stale](../changed-tests.md#the-second-checker-under-rules-3). The same records now pass |

We took `nice` to put the first runs ahead of the compilers. But Linux first shares a core between process sessions, and those runs were in the compilers' session. Later runs had their own.

## Nine more, at `cd3b6aa4`

Each was played once, on its own seed, with far less beside it. None broke a promise.

| scenarios | result |
| --- | --- |
| `carried-payouts`, `fast-blocks`, `handovers-and-crashes` | Passed both checkers. That fits the guess that they were starved, but the commit differs too, so the failures above stay untraced |
| `long-squeeze`, `advance-reorgs`, `no-room`, `thin-capital`, `vetoers-in-a-storm` | Passed |
| `starved-readers` | **Failed**: it expects at least 1,000 refusals, and had none. It is meant for 8 cores and we gave it 32, so the run shows nothing about a starved Quay |

## Not run

- In `check/`: those in `beyond/`, and every `peak-` one but `peak-blackout`.
- Any other scenario that is neither in `scripts/test` nor among [the last benchmarks](speed-2027-01.md).
