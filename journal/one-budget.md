# One budget of work

## The problem

On 8 cores, `overload/crashes-and-cheats.toml --load 3 --users-first --seed 4711` did 161 crossings a block, left 57,593 of 60,043 deposits to be refunded, and broke promise 3 106,730 times.
[The last work on overload](no-cliff.md) had reported 600 a block.

Every run here is one run on that seed, on 8 pinned cores of a 32-core machine whose other cores were compiling. **What those 8 could do changed by half or more within minutes**, so only large differences mean anything.

## Why it collapsed

The timeline of that run at 49b3e7b2 showed it again. Load 3 was not three times that machine's capacity, but about six: load 0.5 kept it 88% busy. Of its 16 CPU seconds a block, the users and Keelchain took 4. Then three loops closed.

| seen | cause | cure |
| --- | --- | --- |
| Up to 79,000 calls were open at the client, with under 10,000 requests pooled. | A refusal needed four sequencers' word, and each was handed the request. With 2 censors in 12, up to 58% met one first (derived). A request that a censor may hold can't be refused, so it came back for two minutes, ahead of new ones. | Once four have lately said "overloaded", one's word is the verdict. A node that hasn't answered its last batch is picked last. |
| Operators used 8 to 12 s a block for 80 blocks, on 80 plans. Under 3,000 deposits ended before the refunds began. | The signing window's floor is 5 plans, about 30 s of CPU (derived). That didn't fit their deadline of 12 s, so plans lapsed and were signed again. The signing starved Quay, which made each plan slower still. | Quay orders plans at the pace of the deposits' share. |
| Quay made one block in 3 s, and was up to 5 behind Keelchain. | It learnt of one Keelchain block in each of its own. | Strides of up to four. |

## The budget

| share | weight | price, ms | past its share |
| --- | ---: | --- | --- |
| deposits | 22 | 7, and 800 for a lot, with 40 operators | They wait to be signed, most of them on Keelchain |
| new deposit addresses | 6 | 2 | `overloaded` |
| withdrawals and advances | 16 | 3 | `overloaded` |
| transfers | 1 | 0.8 | `overloaded` |
| any of those three that a node which is now silent may hold | 14 | its own | Its own kind's share, and then `overloaded` |
| changes of policy and closings of keys, since [N2102](bugs/N2102-policies-are-shed.md) | 1 | 1 and 0.8 | `overloaded` |
| members' duties | 4 | 1, and 1 for each kB | They wait for a later block |

There is no budget while Quay keeps up. Nor is there one while users offer under 1.5 s of work a second, however long a fault makes them wait, until 30 s of work has queued.
A sequencer sets one when at least 7.5 s of users' work waits at all doors together, its own queue isn't draining, and for a whole second the oldest has waited over 1 s (1.5 s if blocks aren't coming).
On slow links, read 6 round trips to a quorum for each second of waiting. It then cuts the budget when a request waits 1.5 s, raises it each second in which none does, and lifts it after 8 s with nobody turned away.
Each sequencer reports its budget to Quay, which paces deposits by the median.

The prices come from a profile of the peak, and only their ratios matter.

| option | why, or why not |
| --- | --- |
| A rule of the state, which shrinks the budget when blocks are slow | The state can't tell distance or a dead leader from load, and a leader chooses its block's time. |
| Each door by itself | No door sees a deposit. Signing would take the CPU, and the doors would refuse withdrawals to make room for it. |
| **Each sequencer finds a budget, and Quay keeps the median** | Chosen. It is how the fee rate works. Cheats can't move it past an honest sequencer's, and one that restarts begins from it. |
| A token bucket at the door | It goes on admitting through a stall. **A window on the work that waits** closes by itself, and needs no clock. |
| Measuring each kind's demand, to hand out unused shares | Not needed. The budget rises until the machine is full, so only the kinds that want more feel it. |

Only the chosen ones were built. One sign, the oldest request's wait, replaces the door's five: rising waits, stretched timeouts, 4,096 waiting, slow blocks, and being behind Keelchain.
The trickle went with them, and so did the client's sorting of batches by kind, since a node may now take part of one.

### Duties

A quota for each member would have to allow 39 cheats what a lone honest operator needs. So the quota is the block's, and members share it by max-min fairness ([K38](bugs/K38-free-duties.md)).
Beside 39 flooding cheats the honest operator has 8 or more small duties in a block, as it had before. A duty is never refused.

### New addresses

They are free, so they have a share of their own, or a flood would stop the signing of deposits for nothing. Past it they are refused like any request. A wallet opens an address before it shows it.
The benchmark's depositors pay at the same moment, so they now try again when told to, and each refusal is counted.

## Strides

| option | why, or why not |
| --- | --- |
| A list of facts in a block, one for each height | Exactly today's rules, but it saves no work, and every reader of facts would change. |
| **One set of facts whose tip is further on** | Chosen. Facts are a difference already, and one budget covers their spends. |

A stride is shorter than the depth of burial, and is taken only while Quay is behind and its last step took over 500 ms. So a quick Quay still goes block by block.
With Quay's blocks 3 s apart and Keelchain's 2, it used to fall behind for good and refuse every withdrawal. It now catches up in four blocks.
The price: a withdrawal's timeout may start up to three blocks late, and a reporter of a false claim may have only one of Quay's blocks.

## Late attestations

All 40 operators used to check a block once its attester was 400 ms late, and the rest of that turn's blocks too. Now a second operator steps in, and then a third. Each has twice the time that the asker's own last check took, or ten times what the block should take, from 200 to 800 ms.
Having three check every block would have cost about 1% of the CPU at all times (derived). Nothing is executed unchecked, as before. Its gain was not measured alone.

## Results

`crashes-and-cheats.toml` with `--users-first`, its drain cut to 14 blocks. So the overloaded runs end with deposits still waiting, and say nothing of refunds. The last panel of [the plot](../docs/images/scaling-overload.svg) has them, and `scripts/scaling sweep` plays such a series.
The new build is a draft that weighted deposits and withdrawals 24 and 12, and it also has some savings of CPU that have nothing to do with overload. No change's gain was measured alone on real processes.

| load | build | violations | crossings a block | deposits | withdrawals | refused | slowest request, s |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.5 | old | 0 | 729 | | | 0 | 3.9 |
| 0.8 | old | 0 | 1,083 | | | 20,052 | 6.4 |
| 1.5 | old | 0 | 1,059 | | | 128,724 | 10.8 |
| 3 | old | **273,178** | **160** | none minted | | 40,145 | never |
| 0.7 | new | 0 | 1,079 | 383 | 696 | 0 | 4.2 |
| 1.5 | new | 0 | 1,174 | 494 | 680 | 127,213 | 4.9 |
| 3 | new | 0 | 996 | 369 | 627 | 342,096 | **14.0** |

Against load 0.7, the highest that was seen to refuse nobody, load 1.5 kept 129% of the deposits and 98% of the withdrawals, and load 3 kept 96% and 90%. The weights were then moved to 22 and 16.

**Load 3 missed the aim of a verdict in 10 s**, for requests of its first 16 s. After that the slowest took 6.3 s. Operators sat for 8 s on the blocks that held the first 15,000 requests, and 76,000 calls piled up in a stall.
So an attester now has longer for a large block, and heavy readers are shed during a stall too. Those two changes and the new weights came after these runs.

## What failed

- **Judging a budget by the shortest wait of a period, as CoDel does.** A full window lands all at once, so the queue is empty after every second block, and the budget grew however slow they were. Under a budget the longest wait counts.
- **Looking at the queue only when a view ends.** At load 2 the first views took 4 s, 25,000 requests got in, and the slowest took 14.9 s. A view that begins with requests late is now timed as it goes.
- **Leaving the choice of node to shunning.** In that same run, the client forgave both cheats after 60 s and gave them 4,000 requests in 4 s. The slowest took 19.6 s.

## Wrong guesses

- That Refunds were spoiling the plans of the oldest deposits, since the first unread block stayed 36 behind. We built a rule to pass over those, and its test showed that Quay already stops planning a deposit at that age.
- That withdrawals were pushing deposits out. In the collapse Quay took only about 400 withdrawals a block. The deposits starved each other.
