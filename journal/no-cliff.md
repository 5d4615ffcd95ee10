# Why more load gave less work

[One budget of work](one-budget.md) has replaced this door.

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
and transfers are gone before a withdrawal is refused. [One budget of work](one-budget.md#the-budget) has the rule that replaced it. The hard part was when to apply it, since a stall must refuse nobody.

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

## Results

The runs are in [runs/overload-first.csv](runs/overload-first.csv). Much of the old collapse on one machine was the load generator's: with only `--users-first`, the old build carried 1,684 and 2,044 at load 2, in place of 540.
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

## The second round

Load 3 still did half of what load 1.5 did, and faults broke promise 3. The machines of this round changed speed by a factor of two within minutes,
so that `steady.toml` had a capacity of 1,100 crossings a block at one time and 2,000 at another. Each comparison below is of runs in turn on one machine, and **none is better than that noise allows**.

The profile was flat again. The timeline showed four things that grew with the load offered, and not with the work done.

| seen | cure | crossings a block, with it and without |
| --- | --- | --- |
| Every node learned of every deposit at once, and stored and hashed it, though most then waited 30 blocks. That was about 2 ms of the cluster's CPU for each (derived from the profile). | **Deposits wait on Keelchain.** | 1,511 and 845; 1,738 and 1,350; 2,092 and 560; at load 2, 2,301 and 2,350; with faults, 438 and 519 |
| Transfers kept getting in while withdrawals were refused. A slow block takes all that waits, so a door's queue was often empty, and an empty door took a batch of 128. | A transfer counts as waiting for two of Quay's blocks. Past that, a door takes 8 a second. | not measured alone |
| Up to 250,000 reads were open. They filled the thread that also takes requests and sends blocks, and the load generator's memory. | A connection gets 64 reads a second while Quay is starved. | 1,511 and 1,196, with median confirmations of 4.9 and 10.4 s |
| The slow requests with faults all began about 60 s in, when the client forgave the two cheats. Each then sat on a request for a whole patience of 7.5 s, and each "overloaded" cost another. | Only the first silent node gets the whole patience. The next ones get 1.5 s. | violations at load 2: 0 in six runs of seven and 3,691 in the other, against 261 to 2,786 in all four |

Two smaller changes were not measured alone. Operators look at the mempool less often while Quay is slow, since late batches had all 40 looking every 25 ms.
And **while Quay is behind Keelchain, it signs one plan a block and an overloaded door takes 8 withdrawals a second.** Quay takes one Keelchain block in each of its own, so it catches up only with short blocks,
and every run that paid a withdrawal late had fallen behind. The part about signing made no difference that we could see (1,738 with it and 2,144 without; with faults, 1,589 and 502).

### Deposits wait on Keelchain

A deposit can't be refused, but Quay needn't know of it yet. Every sequencer has the block in its view anyway. So Quay keeps the height of the first block that it hasn't read for deposits, and moves that on unless the
signing window is full and four Sweeps' worth wait. The rule is in the state, so all voters work out the same facts.

| option | why, or why not |
| --- | --- |
| Refuse to open addresses | It stops only new users, and a wallet that has paid already must then keep trying. |
| Stop reading when the queue is long | A few thousand deposits that are too small for today's fees would then hide all others. |
| Skip blocks whose deposits are too old to sweep | They would never get a row, and so no history. |
| **Stop reading while the window is full too, and read every block in the end** | Chosen. Fares are read at once, since old lots must not wait. |

This puts the cost off, and doesn't remove it. An overload that outlasts a deposit's timeout pays it again for every deposit. That is 36 blocks in these runs of 40, and 276 in production.

### One window

`congestion.rs` and `slow_start.rs` each kept a limit on plans, and are now `signing_window.rs` with one. `signing_plans_max` is its ceiling. A deadline still grows with the plans ahead of it, which limits nothing.

### Reads

The first round left reads alone: a refusal costs nearly what an answer does, and a client needs four. That is still so. The saving comes only from a caller that rests when told to,
so only heavy callers are refused. That also leaves a wallet the reads that it needs for a withdrawal. **The benchmark's users share one client, so they are one heavy caller.**
The same reads from thousands of connections would all be served, and cost what they did. JSON reads are never shed.

## What is left

- **A machine on which the deposits and the users alone take most of the CPU.** Quay's blocks then take longer than Keelchain's however little it admits. [The results](runs/performance.md#past-capacity) show where. With 10-minute blocks that can't happen.
- **A restarted sequencer took 10 s to replay its log** on a starved machine, by when the next had been killed. Equivocators' votes are ignored, so Quay then stalls for 7 to 20 s.
- **Deposits are the last to recover**, and signing their queue keeps Quay's blocks slow after the burst.
- **On 32 cores at load 9 the window stayed at 48 plans**, and Quay's blocks took up to 2 s. A plan counts as prompt by the time that it has left, which grows with the plans ahead of it. Judging it by the time that it took is the next thing to try.
- **Just past capacity, the door refuses what could have waited.**
- **Opening a deposit address is never shed**, and nothing favours a higher fee.
- **One run is unexplained.** With faults at load 3, on an experimental build that read all deposits at once, Quay fell 23 blocks behind. The audit then reported promises 1, 4 and 5 broken: five operators had about 1,100 coins of credit that its books lacked,
  and 805 accounts had less than its books gave. That is what it would report if it had taken the run's last withdrawals for refused, which it then did when no client saw the outcome (reasoned). That fault of the audit is mended, but the record wasn't kept, so it is not shown to be the cause.

## What failed

- **Filling a block for longer while the timeouts are stretched.** A starved leader takes only the least, 256 requests, in its 100 ms. But with the longer time three pairs of runs gave 1,109, 2,092 and 1,738, against 910, 2,640 and 1,862.
- **A least window of 2 or 3 plans, in place of 5.** It moved work from deposits to withdrawals, which are cheaper, and three cheating coordinators could hold it all.
- **Giving sequencers priority over operators.** Operators fell behind and were benched, up to 33 of them, and most deposits were refunded.
- **Having a restarted sequencer take its peers' timeouts.** We guessed that its short ones were what lost views. Three runs at load 3 with faults gave 484 to 1,555 crossings a block, which was no better, so it was taken out.
- **Drawing up to 6 requests at a turn from a long queue.** It was meant for the slowest 1%, hardly moved it, and halved the duties' share of a block past their head start. The plotted runs have it, and not the floor of 512.
- **Letting withdrawals wait 3 s, and 96 at a door however slow Quay is.** With faults, load 1.25 then gave 1,803 crossings a block in place of 1,392. But four of seven runs at loads of 2 and more broke promise 3, one of them with no faults.

## Wrong guesses

- **That signing was what starved Quay.** It was a quarter of the operators' CPU at load 3.
- **That scans of the open deposits were the cause.** With 30,000 open, working out the facts was 3% of a sequencer.
- **That the run at load 10 failed for a reason of its own.** On ten other machines the old build broke no promise at that load. They were up to 85% busy, so slower ones would have met the same loops (reasoned).
