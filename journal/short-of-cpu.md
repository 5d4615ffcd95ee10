# Short of CPU

## The problem

Offered a fifth more than it had just carried, a bridge carried two fifths less. [The first report](faults-at-peak.md#too-little-cpu-is-a-cliff) had a flat profile and three guesses.

To see it in two minutes, play `scenarios/peak.toml` cut to 30 blocks and 40,000 wallets, with all 64 nodes on one 8-core machine. Load 1 passed there, at 1,504 crossings a block.
Load 1.2 carried 918. All figures here are single runs on virtual machines whose speed differs by a quarter, from one to the next and from hour to hour.

The profile was flat because nothing was slow: ordinary work was being done many times over. Counters showed that, sampled from `/metrics` every 4 s beside each role's CPU.

## Four loops

Each is something that the system did *because* it was slow, and that made it slower.

**1. Every request came in twenty times.** Users offered about 1,900 a second, and `ferry_api_requests_total` rose by up to 48,000. A client asked another node after 750 ms, and shunned
the slow one. Once all 12 sequencers were shunned it turned to the operators. Each of those passed the request on with a client of its own, which did the same for 30 s, once for every copy that it was sent.
The waiting calls filled the connections, so reads waited behind them, 20 s at the p99.

| option | why, or why not |
| --- | --- |
| Answer `busy` once the pool holds a few blocks | The earlier guess. A client that is refused tries the next node at once, so it would send more. Not built. |
| A budget of retries | A call that sits at a cheat could find it spent. Not built. |
| **Wait twice as long as calls have lately taken** | One slow node still stands out, and all of them don't. Cheats that answer just in time can't make it grow without end. |
| **Slowness shuns half of the sequencers at most**, and a relay passes a request on once | Keeps the operators out of it. |
| **Slow calls are fewer and larger** | About 32 batches of requests are on their way, however long each takes, on connections that reads can't fill. |

**2. Lagging operators were benched.** Every accusation in that run was for missed heartbeats, which asked for the accuser's newest block within a second. With any operator benched, every deposit takes the rescue path,
and its FROST seals took 21% of the machine. A heartbeat now allows a lag of 6 Quay blocks, and its timeout stretches with Quay's own. Both grow just when everyone is slow. Blocks for followers
also stopped queueing behind users' proofs.

**3. Plans were signed, lapsed, and were signed again.** With 1 and 2 mended, a run at load 1.5 had made about 90 plans for deposits that needed 60 (estimated; Keelchain was stalling too). A plan took 8 to 10 s of its 12, and
Quay kept adding more. Now a slow plan narrows how many are signed at once, and a prompt one widens it (`ledger/src/bridge/deposit/signing_window.rs`).

**4. Views were lost.** Timeouts doubled only after four turns with nothing confirmed, and a starved Quay confirms something now and then. It spent up to 7 views on a block. They now also double when four leaders' latest blocks
each took longer than the timeout. A block's time for requests starts after its facts, which used to leave it the minimum of 256.

The pool was a small fifth. It checked and sent again its oldest requests four times a second, however plainly they were only waiting their turn. Now it looks only at the first 16 of each queue, and at any
that a block has passed over. The slower pace past 4,096 requests, which had shown no gain, is gone.

## What goes first

Facts open a block, and don't wait for requests to gather. Then come up to 128 of the members' duties and users' reclaims, and then every queue in turn. It is a head start and not a right of way, because duties are free and 39
operators may be cheats. An operator sends its duties on other connections than the requests that it relays.

## Results

Crossings a block in the second half of the short run, with every run of each build. The peak is 1,500. None of the overloaded runs meets the limits on waits, as none could.

| load | before (`af2d451`) | 1 and 2 mended | all four (`479a851`) | reads share calls (`5217abf`) | `4c11f30` |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1.2 | 918 | 1,752 | 1,718 | 1,742 | 1,601 |
| 1.5 | 858 | | 2,044, 1,499 | 1,645, 1,294 | 2,037 |
| 2 | 767 | 1,586 | 1,112, 1,374 | 1,274, 1,494 | 1,675, 1,163 |
| 3 | | | 779 | broke down: the users ran out of ports | |

The last build also has cheaper signatures. At load 1.2 the slowest 1% of requests took 53 s before, and 1.1 to 3.6 s in the four runs since, in which no promise was broken. At load 2, 8,791 deposits were refunded
before and 25,174 things were unfinished when the run gave up. In the seven runs since, none was either. Six of those still broke promises, as they must when requests wait for up to a minute.

In the last two columns the client also let reads share calls once 64 were on their way. **That was taken out again.** The benchmark's users share one client and real ones don't,
so it lightened the workload just when the nodes were slow. Runs of those builds, five times the peak included, may be flattered by it.

Loops 1 and 2 were most of it. The table doesn't show that the rest helped, since machines differ by more. Two builds in between, on which Keelchain's followers stalled, are under the wrong guesses.

In a model with a paused clock, the real client offers a tenth more than Quay can do. Quay confirms 5,850 of a possible 6,000, and 924 with the fixed patience put back
(`a_quay_that_is_a_tenth_short_of_cpu_keeps_nine_tenths_of_its_pace`, and `scripts/bugs/resend-however-slow.patch`). The other loops have a test of each rule, and none of the whole.

**Memory.** The nodes were never the ones that ran away. In the worst run the largest sequencer had 722 MiB and the largest operator 413, against 417 and 308 at load 1, while the load generator grew from 251 MiB to 3.8 GiB. The
scenarios at the peak leave a 32 GiB machine about 5 to spare, so that is probably what ended three of them. A sequencer's pool is bounded at 448 MiB (derived), and what a relay passes on at 16 MiB, down from 64.

## Wrong guesses

- **That the scans of the pool were the cause.** They were the largest plain waste in a flat profile, and a symptom, [for the second time](bottlenecks.md#wrong-guesses).
- **That one missed heartbeat could always be enough** for a signer that a plan waits for. It [won `bad-week` its slack](#the-blocks-that-bad-week-lost), and brought loop 2 straight back at load 2, with 121 accusations. It is now off while Quay's timeouts are stretched.
- **That a bad result came from my last change.** Two builds carried only 289 to 715 crossings a block, in eight runs at loads of 1.2 to 3. Much of that was Keelchain's node, which had just begun to serve callers [by turns](swamped-node.md), eight at a time. On a starved machine a turn is mostly waiting to be scheduled, so
  followers queued behind users' payments until their calls timed out, and saw no block for 20 s. Reads and lone sends now have 64 turns each, and batches keep their eight.
- **That the window on plans was starving deposits for nothing.** It does make them wait. But in four pairs of runs, each pair on one machine, the total was higher with it: 1,439, 1,470, 1,880 and 1,344 against 1,414, 1,302,
  1,463 and 1,215. The deposits' p99 was 22 to 36 blocks against 15 to 22, and the longest withdrawal 14 to 34 against 17 to 39. Withdrawals have the promise, so it stayed. A least width of 12 in place of 5 carried 1,035 and 1,159 at load 2.
  Those runs gave a block 100 ms for requests however long the timeouts were. With 30 ms two carried 1,503 and 1,516. Neither change showed a gain that was worth the requests' longer waits, and at load 3 one run carried 707 and one gave no report.

## The blocks that `bad-week` lost

Its deposits' p99 was 10 or 11 against a floor of 7 and a limit of 12. A trace of every plan showed no slow signing, which took 0.3 to 0.7 s. It showed waiting: a paused or cut-off member was accused 1.5 to 3 s after it fell silent. Heartbeats ran one after
another, each waiting out its second, and it took two. A block lasts 2 s and faults come on consecutive blocks, so the plan that replaced a spoilt one was caught by the next fault, up to three times running.

Roll calls now overlap, and each sequencer starts them at a different moment. One miss is enough if a plan is waiting for that member and everyone else answered within half the patience.

| deposits' p99, on seeds 1 to 5 | | | | | |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before, as [last checked](runs/fault-scenarios.md) | 11 | 10 | 11 | 10 | 10 |
| Run again before the roll calls changed | 10 | | 10, 10 | | |
| On three builds along the way | 9 | 8 | 8 | 9 | 7 |
| At `4c11f30` | 8 | 8 | 8 | 8 | 8 |

All passed. None of those machines lost as much as the fifth that had failed seed 3. The price is that a signer that stalls for a second during a plan is now benched by every sequencer, and not only by that plan's coordinator.

## Rounds that always fit

A busy coordinator stretches its patience, and signers that trickle could use all of it in each round, so that the plan lapsed with nobody to blame.

| option | why, or why not |
| --- | --- |
| A fixed quarter of the plan's time for each round | Starved honest signers took up to 5 s over one round, and then little over the others. They would be benched, which is loop 2. |
| Let a busy coordinator ask for more time | So could a cheat. |
| **A round may take two fifths of what is left, and the last all but one patience** | Chosen. What one doesn't use goes to the next. |

There are now four rounds, since the Sweep's nonces [have their own](five-times.md). The test plays them at strains from 1 to 100, and a patience is always left. That holds while the first answer of each round, which cheats can't delay, comes within half
a second: nobody is blamed sooner than one patience after it.

## What is left

- **Starved and attacked at once, it still falls well below what it could carry.** `handoff-reorgs` at the peak passed on 8 cores with 3-second blocks, before these changes and after, so those machines were faster than the ones on which it had failed. With 2-second
  blocks it is about a third short of CPU (derived). It then carried 735, 543 and 381 crossings a block on the last three builds of the table, of 1,300, and 474, 410 and 599 on three others. It refunded up to 13,695 deposits. No run ran out of memory, and every one finished.
- **The likely reason is that Quay takes one Keelchain block in each of its own**, and there those took longer than Keelchain's, so it fell behind the chain. Load 3 does the same. With 10-minute blocks that can't happen.
- **Stretched timeouts make each dead or cheating leader dearer**, up to 8 times in those runs, and the machine was sometimes idle.
- Nobody was turned away for lack of CPU, so under a lasting overload waits grew until the pool was full. [Now they are](load-shedding.md).
