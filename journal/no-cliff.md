# Why more load gave less work

## The problem

Offered twice what it could carry, one 8-core machine finished 540 crossings a block where it could do about 1,800, and broke promise 3 53,121 times. At three times it ran out of memory.
[Two](short-of-cpu.md) [earlier](load-shedding.md) attempts had each cured something else.

All figures are measured, in single runs on seed 1, on virtual machines with 8 cores of an AMD EPYC with AVX-512 and 32 GiB. **The same run can differ by a third**, between machines and between minutes.

```sh
cargo run --release -- bench scenarios/overload/steady.toml --load 3 --users-first --timeline --out out/steady
```

## What the timeline showed

`--timeline` writes each stage's queue once a block. Four things stood out, and **two of them weren't the bridge**.

| seen | cause | cure |
| --- | --- | --- |
| Every node's Keelchain height stood still for up to 10 blocks, and then jumped. | Keelchain's node took its lock twice for each depositor. With 150 threads waiting for 8 cores each change of hands waits for the scheduler (reasoned), and those sends held all the threads that followers needed. | Small sends that wait together share one taking of the lock. The stalls went. |
| The users ran up to 4 s late, with 50,000 to 190,000 calls open and only 5,000 in the pools. | The load generator is one process among 66, and got 0.6 of the 1.2 cores that it needed. Its own backlog then took the machine's last memory. | `--users-first` runs the nodes under `nice`. That is harder on them: they get less CPU, and all of the load on time. |
| Operators sent **320 duties a block, against 17** at the peak. | See below. | The line of operators moves at Quay's pace. About 50 a block are left. |
| Pools of 30,000 to 65,000 requests, with Quay making one block for each of Keelchain's. | The door waited for five blocks that left a queue behind. A starved Quay makes a block in 2 s, and puts all that it can in it. | A new rule for the door. |

### Forty offers for each batch

An operator that sees a batch unpaid waits 200 ms for each operator ahead of it, and then offers to pay. When Quay takes 4 s to show an offer, all have made theirs before they see anyone's. Each winner then counts as
having stood in, and no longer waits at all. Every node builds and hashes each offered Payout, and the sequencers seal several. So Quay got slower, and more batches were late.

| option | why, or why not |
| --- | --- |
| Quay refuses offers past a number | Cheats would fill the places. |
| A longer wait for all | It would slow every failover, and no fixed number fits every overload. |
| **Add to each place in the line the time that an offer now takes beyond the usual** | Chosen. It is zero while Quay's blocks are under 350 ms apart, and the median of five gaps ignores a stall. Those who stood in have a line of their own, so a lone honest operator doesn't wait. After 4 blocks nobody waits, as before. |

### The door

A sequencer lets as many paying requests wait as its last 8 blocks would take in a fixed time: 1 s for a transfer, and 2 for a withdrawal. While requests take longer than that the bound shrinks, so it finds the pace by itself,
and transfers are gone before a withdrawal is refused. [docs/sequencer.md](../docs/sequencer.md#requests) has the rule. The hard part was when to apply it, since a stall must refuse nobody.

| sign of overload | why it is there |
| --- | --- |
| Two blocks in a row whose requests had waited over 1 s, the second no less than the first | After a stall the waits fall. With four blocks, the slowest 1% at load 3 took 19.6 s; with two and tighter bounds, 8.2. |
| The timeouts are stretched | At load 3.75 a flood let one block be confirmed in 16 s, and 109,000 requests were pooled before the first sign could show. |
| 4,096 requests wait at this door | A restarted sequencer had seen neither sign, and took some 20,000 that the others had refused. |

The first two count only once 512 requests wait at this door. That was added last, when a test that halts Quay under a light load left an honest request with no outcome.

- **A leader fills its block for 100 ms however long the timeouts are.** Facts and duties go first in a block, so short blocks are what gives payouts and signing their priority. At load 2 with faults, one pair of runs gave 2,103 crossings a block
  with this and 1,502 without. At 50 ms it was 977, and requests waited over 30 s.
- **A request that a silent node may hold gets in more easily elsewhere.** A censor or a crashed node could still land it, so the client can't call it refused, and would have asked until its timeout.
- **A client that has met an overload sends each kind apart, 128 at a time**, so that a node takes a batch whole or not at all.

### What deposits displace

A deposit can't be refused, and costs every node some work from the block that it is mined in. So it displaces transfers first, and then withdrawals. Signing keeps its [window](short-of-cpu.md#four-loops) of at least five plans, and other deposits wait their turn.
One that waits past its timeout is refunded, which is 48 blocks in these runs and 288 in production.

### Reads are not shed

Answering a read is one call. Refusing it is four, since one node's "no" can't be believed, and the call is most of the cost (reasoned from the profiles). A client that remembered a refusal would save calls, but only because the benchmark's
users share one client, and real ones don't. Members' calls already have their own share of a node's time.

## Results

They are in [docs/performance.md](../docs/performance.md#past-capacity). Much of the old collapse on one machine was the load generator's: with only `--users-first`, the old build carried 1,684 and 2,044 at load 2, in place of 540.
The changes to the bridge show from load 3, where it had broken promise 3 over 100,000 times. Without `--users-first`, one run of an intermediate build carried 2,677 at load 2 with no promise broken, and one at 3.75 ran out of memory.

Nobody was turned away in `bad-week`, or in `leader-and-three-die` at load 0.6, and both passed. That scenario at its full load was too much for one such machine, and it **failed** there with 26,136 refusals and no promise broken.

## Old and new in turn, with faults

The plotted runs had the old build ahead with faults, but each was on another machine. So `scenarios/overload/crashes-and-cheats.toml` was run on four machines of 8 cores, two for each load, with both builds in turn on each.
The nodes of both were given `nice 10` from outside, since the old one has no `--users-first`. The old is `cd22839` with the timeline, and the new `ce30d94`.

| load | build | violations | crossings a block | deposits refunded | requests refused | slowest 1% of confirmations, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 212, 0, 0, 0 | 791, 1,653, 1,029, 1,267 | 0 | 3,024, 0, 1,647, 0 | 16.7, 6.0, 12.1, 8.5 |
| 1 | new | 0, 0, 0, 0 | 1,381, 1,416, 1,379, 1,498 | 0 | 4,507, 0, 27,238, 7,716 | 4.0, 1.7, 4.3, 3.4 |
| 2 | old | 193,474, 129,341, 111,919 | 572, 596, 685 | 30,314, 20,669, 7,699 | 38,479, 45,694, 37,762 | 93, 72, 77 |
| 2 | new | 602, 735, 599 | 664, 844, 670 | 0, 769, 0 | 160,308, 184,561, 166,240 | 29, 37, 27 |

## What is left

- **Three faulty sequencers on a starved machine.** A quorum then needs all the rest, and in the one log that we read a restarted sequencer took 20 s to catch up, by when the next had been killed. Quay stalls for 10 s and more, and the door reads that as a slow pace.
  At load 2 with faults **it still breaks promise 3**, though [far less often than the old build](#old-and-new-in-turn-with-faults).
- **Signing doesn't slow down for Quay.** Five plans at once fill a small machine, so Quay's blocks take a second however few requests it admits, and withdrawals are shed for nothing. Planning less while Quay is behind Keelchain is the next thing to try.
- **Just past capacity, the door refuses what could have waited.** At load 1.25 it refused 15,398 transfers on a machine where the old build had kept the slowest 1% to 1.5 s.
- **Deposits are the last to recover.** Requests are answered at the usual pace 2 to 4 blocks after the load ends, but the queue of deposits takes about 5 blocks more at load 2, and 35 at 3.75.
- **Opening a deposit address is never shed**, and nothing favours a higher fee.

## What failed

- **Giving sequencers priority over operators.** Operators fell behind and were benched, up to 33 of them, and most deposits were refunded.
- **Having a restarted sequencer take its peers' timeouts.** We guessed that its short ones were what lost views. Three runs at load 3 with faults gave 484 to 1,555 crossings a block, which was no better, so it was taken out.
- **Drawing up to 6 requests at a turn from a long queue.** It was meant for the slowest 1%, hardly moved it, and halved the duties' share of a block past their head start. The plotted runs have it, and not the floor of 512.
- **Letting withdrawals wait 3 s, and 96 at a door however slow Quay is.** With faults, load 1.25 then gave 1,803 crossings a block in place of 1,392. But four of seven runs at loads of 2 and more broke promise 3, one of them with no faults.

## Wrong guesses

- **That scans of the open deposits were the cause.** With 30,000 open, working out the facts was 3% of a sequencer.
- **That the run at load 10 failed for a reason of its own.** On ten other machines the old build broke no promise at that load. They were up to 85% busy, so slower ones would have met the same loops (reasoned).
