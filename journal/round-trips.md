# Round trips on three continents

## The problem

The aim is twice the peak with 30 s turns, 3 sequencers near the users, 6 at 45 ms and 3 at 75 ms, each way, and the nearest 3 cut off for 8 blocks. Confirmation must take 600 ms at the median and 1,500 at p99,
with no stall over 2,000, and p99 waits must be 10 blocks in and 4 out. **It is met on one seed of three.**

## The count

These are one-way trips, counted from the code. [Syncs](syncs-in-a-row.md) have their own table.

| a request | before | the least | after |
| --- | --- | --- | --- |
| To a sequencer, and on to the leader | 2 long trips | 1 | 1 long and 1 short |
| Pauses to share a message and a batch of checks | 40 ms | 0 | 10 ms |
| The wait for the next block | half of 300 ms, or of a view | 0 | half of a view, which is 1 trip |
| Proposal, vote, vote to finalize | 3 | 3 | 3 |
| The answer | 1 long | 1 short | 1 short |
| **Long trips** | **7** | **4** | **5** |

| | before | the least | after |
| --- | --- | --- | --- |
| A seal | 1 round trip, to the nearest quorum | the same | the same |
| A Sweep plan | 3 round trips and a Quay block | 2 and a block, with nonces drawn before their messages are known | unchanged |
| A leader that vanishes, and closes no link | 1.2 s, and again for a second in a row | | 0.4 to 0.65 s and its round trip, once |

## Each change

A lighter form has 8 operators, 2,100 requests a second that are nearly all transfers, and 20 blocks. These are single runs in the dev profile, on 8 or 12 cores of a shared machine.
**Keys differ from run to run, and so does the order of leaders, which moves these figures more than any one change does.**

| | median | p99 | longest stall |
| --- | ---: | ---: | ---: |
| Before | 602 ms | 977 ms | 559 ms |
| Pauses cut to a quarter when a quorum is far, and leaders given up by their echoes | 580 ms | 1,654 ms | 1,604 ms, so the cut probably took the leader |
| And requests sent to a near node | 427 ms | 966 ms | 357 ms |

The shorter pauses double the blocks under a near leader, and cost the sequencers 15% more CPU. In the simulator, three leaders in a row that vanish at once now stall Quay for under 1.5 s.

## At full size

Release builds, on a quiet machine with 32 cores, one run each. The old build was tried only on 12 cores, where it fell ever further behind.

| | median | p99 | stall | in | out | refused |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seed 1 | 592 | 1,494 | 1,851 | **11** | 4 | 0 |
| Seed 2 | 585 | 1,168 | 1,210 | 10 | 4 | 0 |
| Seed 3, a later build | **619** | 1,446 | 1,232 | **11** | 4 | 0 |
| `scenarios/three-continents.toml`, seed 2, that build | 363 | **1,521** | 958 | **11** | 4 | 0 |

Three other clusters started during seed 3's drain, and were ending as the last run began.

On the first two seeds the median was about 355 ms in some turns, 600 in others, and 750 with the near region gone. With a far leader a view takes 300 ms, of which 240 are the links.

## What failed

- **Drawing a Sweep's nonces beside its graph's**, to use the time between the graph's two rounds. After a long gap between blocks, eight plans start at once and the machine has no idle time. The graphs' first round took 1.5 s, and the deposits' p99 was 12.
  That was the dev profile on a shared machine, with no control.

## What is left

- **Deposits.** On seed 1, four Keelchain blocks come within 1.9 s. A Sweep that misses them all is buried 0.2 s before the next block, too soon for its mint, which makes 11 (derived from the blocks' times). The facts' block, three rounds and the block that stores
  the graphs take about 1.9 s on these links with no computing at all. With 52 signers on one machine, plans took 3 to 5 s in the run that was traced. The cure is to take the graphs' Quay block off the path, which changes what signers rely on.
- **The wait for the next block.** The engine can propose before the parent is notarized, which would save a trip. [The rejoin rule](rejoin.md)'s bound rests on that being off.
- **The p99** is made of the requests that were on their way when the region vanished. A client sends them elsewhere only after twice its usual wait.
