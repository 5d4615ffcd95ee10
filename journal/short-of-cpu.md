# Short of CPU

## The problem

A bridge that had a fifth too little CPU carried half of what it could. [The first report](faults-at-peak.md#too-little-cpu-is-a-cliff) had a flat profile and three guesses.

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
| **Slow calls are fewer and larger** | About 32 batches of requests and 64 calls of reads are on their way, however long each takes. |

**2. Lagging operators were benched.** Every accusation in that run was for missed heartbeats, which asked for the accuser's newest block within a second. With any operator benched, every deposit takes the rescue path,
and its FROST seals took 21% of the machine. A heartbeat now allows a lag of 6 Quay blocks, and its timeout stretches with Quay's own. Both grow just when everyone is slow. Blocks for followers
also stopped queueing behind users' proofs.

**3. Plans were signed, lapsed, and were signed again.** With 1 and 2 mended, a run at load 1.5 made about 90 plans for deposits that needed 40. A plan took 8 to 10 s of its 12, and
Quay kept adding more. Now a slow plan narrows how many are signed at once, and a prompt one widens it (`ledger/src/bridge/congestion.rs`).

**4. Views were lost.** Timeouts doubled only after four turns with nothing confirmed, and a starved Quay confirms something now and then. It spent up to 7 views on a block. They now also double when four leaders' latest blocks
each took longer than the timeout. A block's time for requests starts after its facts, which used to leave it the minimum of 256.

The pool was a small fifth. It checked and sent again its oldest requests four times a second, however plainly they were only waiting their turn. Now it looks only at the first 16 of each queue, and at any
that a block has passed over. The slower pace past 4,096 requests, which had shown no gain, is gone.

## What goes first

Facts open a block, and don't wait for requests to gather. Then come up to 128 of the members' duties and users' reclaims, and then every queue in turn. It is a head start and not a right of way, because duties are free and 39
operators may be cheats. An operator sends its duties on other connections than the requests that it relays.

## Results

RESULTS

In a model with a paused clock, the real client offers a tenth more than Quay can do. Quay confirms 5,850 of a possible 6,000, and 924 with the fixed patience put back
(`a_quay_that_is_a_tenth_short_of_cpu_keeps_nine_tenths_of_its_pace`, and `scripts/bugs/resend-however-slow.patch`). The other loops have a test of each rule, and none of the whole.

**Memory.** The nodes were never the ones that ran away. In the worst run the largest sequencer had 722 MiB and the largest operator 413, against 417 and 308 at load 1, while the load generator grew from 251 MiB to 3.8 GiB. The
scenarios at the peak leave a 32 GiB machine about 5 to spare, so that is probably what ended three of them. A sequencer's pool is bounded at 448 MiB (derived), and what a relay passes on at 16 MiB, down from 64.

## Wrong guesses

- **That the scans of the pool were the cause.** They were the largest plain waste in a flat profile, and a symptom, [for the second time](bottlenecks.md#wrong-guesses).
- **That one missed heartbeat could always be enough** for a signer that a plan waits for. It [won `bad-week` its slack](#the-blocks-that-bad-week-lost), and brought loop 2 straight back: 634 crossings a block at load 2. It is now off while Quay's timeouts are stretched.
- **That a bad result came from my last change.** Twice it was Keelchain's node, which had just begun to serve callers [by turns](swamped-node.md), eight at a time. On a starved machine a turn is mostly waiting to be scheduled, so
  followers queued behind users' payments until their calls timed out, and saw no block for 20 s. Reads and lone sends now have 64 turns each, and batches keep their eight.
- **That the window on plans would raise the total.** VARIANTS

## The blocks that `bad-week` lost

Its deposits' p99 was 10 or 11 against a floor of 7 and a limit of 12. A trace of every plan showed no slow signing, which took 0.3 to 0.7 s. It showed waiting: a paused or cut-off member was accused 1.5 to 3 s after it fell silent. Heartbeats ran one after
another, each waiting out its second, and it took two. A block lasts 2 s and faults come on consecutive blocks, so the plan that replaced a spoilt one was caught by the next fault, up to three times running.

Roll calls now overlap, and each sequencer starts them at a different moment. One miss is enough if a plan is waiting for that member and everyone else answered within half the patience.

BADWEEK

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

LEFT
