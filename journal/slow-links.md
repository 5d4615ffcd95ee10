# Round trips that nobody counted

Four failures had one cause, and no test on loopback could show any of them.

## How we knew

| found by | what happened |
| --- | --- |
| A power cut in one of three regions 80 ms apart | The four sequencers were back in 10 s, but Quay stayed halted for 13 s more. 606 withdrawals were late. |
| `scenarios/check/slow-watcher.toml` | A watcher 2 s from Keelchain never caught up, and 101 false claims took their lots. It raised no alarm. |
| `scenarios/check/slow-payer.toml` | The only honest operator, 0.6 s away, paid nothing for 30 blocks. |
| `scenarios/check/keelchain-far-and-gone.toml` | With Keelchain 0.8 s from everyone, 16 withdrawals were late. |

The follower asked about one block at a time, in three or four calls one after another. On loopback that is
under a millisecond. But a node that needs four round trips a block falls behind for good once a round trip
passes a quarter of a block, and a restarted sequencer needs about 60 blocks before it can vote on facts:
60 × 4 × 80 ms is 19 s (derived).

## Wrong guesses

- **That the 13 s were the rejoin rule**, or large blocks timing out over the long links. The log showed peers
  answering within a second, and two skipped turns explain about 5 s at most.
- **That the audit should be told of the power cut.** Quay had no quorum, so the 2 hours arguably didn't apply,
  and a flag for that was written. It would have hidden the bug. With the fix the same faults pass without it,
  so it was taken out.
- **That only whole blocks needed reading ahead.** The first fix left the filtered modes alone, to spare
  Keelchain a thousand watchers' worth of parallel connections. That left the one failure that loses coins.
  JSON-RPC batches give the same gain over one connection.

## What changed

- A follower takes up to 128 blocks, or 16 whole ones, in at most four round trips.
- A watcher fetches blocks while it challenges, judges a claim's age by Keelchain's own height instead of its
  last block, and raises `watcher_behind` when it lags by `release_blocks`.
- An operator pays from a view that is a few blocks old. It had stood down unless it was level with Quay, and
  had thrown away any answer about the mempool that a block overtook. Neither caution was needed: its coins are
  looked up afresh, and the baton decides the race.

Reading the watcher again for this found another hole. It took a ticket as spent for good unless it was told of a
disconnect, but a look-up can see a block that the follower never delivers. It now looks again 6 blocks later.

| one run each | before | after |
| --- | --- | --- |
| Three regions: longest stall, longest withdrawal | 23.9 s, 20 blocks | 15.4 s, 11 blocks |
| `slow-watcher`: lots taken | 101 of 120 | none, with 19 blocks to spare |
| `slow-payer`: longest withdrawal | never paid while it lasted | 11 blocks |
| `keelchain-far-and-gone`: withdrawals late | 16 | 2, by one block: **still a failure** |

A payout still took about six round trips in a row, from seeing a block to sending. When a round trip is nearly a
whole block and a 5-deep reorg takes the other half of the 2 hours, that is too many. At real block times such a
link has a round trip of 8 minutes. [two-hours.md](two-hours.md) says how they were taken out.

## The same lesson for fees

A 5-deep reorg costs a Payout 6 of its 12 blocks, but the operator's fee ladder was paced to finish by block 9. Against
39 pinners, one reorg made 34 withdrawals late (`scenarios/check/liars-pins-one-reorg.toml`). The ladder now doubles
from the second block, and batches go to the emptiest lane, so that a reorg's batches are redone side by side. The
longest wait there went from 13 blocks to 10.
