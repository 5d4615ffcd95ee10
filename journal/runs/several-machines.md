# Runs on several machines

Each figure is of the commit that it names. [The current ones](../../docs/reference/performance.md) are in the documents.

These are virtual machines whose traffic goes through tunnels. Their processors differ by up to a factor of
two, so the figures are rough. Each is one run.

## Five times the peak

`scenarios/five-times-peak.toml`, unchanged, has **passed all nine runs since [its slowest stage was shortened](../five-times.md)**. These are the last five, on the same ten machines of 8 cores:
three with 4 sequencers and 4 watchers each, six with 6 or 7 operators each, and one for Keelchain and the users. No promise was broken.

    ferry bench scenarios/five-times-peak.toml --hosts hosts.toml --seed 2 --out out/five-2

| | `5d46f40` | `38e7c09` | `38e7c09` | `38e7c09` | `75eb31a` | limit |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seed | 1 | 1 | 2 | 3 | 1 | |
| Crossings a block | 7,488 | 7,493 | 7,490 | 7,480 | 7,485 | at least 7,200 |
| Slowest 1% of deposits, blocks | 8 | 7 | 8 | 8 | 8 | 8 |
| Slowest 1% of withdrawals, blocks | 2 | 2 | 2 | 2 | 2 | 3 |
| Slowest 1% of Quay's confirmations, ms | 830 | 584 | 597 | 671 | 708 | 1,000 |
| Keelchain vbytes a crossing | 102.1 | 102.0 | 101.9 | 102.2 | 102.0 | 110 |
| CPU a crossing, ms | 7.1 | 6.8 | 6.6 | 7.0 | 6.8 | our aim is 10 |
| Largest sequencer and operator, GiB | 1.6, 1.6 | 1.6, 1.6 | 1.6, 1.5 | 1.6, 1.6 | 1.6, 1.6 | our aim is 1 |

The machines were about a third busy, and in the first four runs none lost more than 8% of its time to its host. So these don't show that it would pass on hosts as crowded as some below.

**Before that change it failed five runs of six.** The waits are those of the slowest 1%.

| build | machines | result | crossings a block | deposits, blocks | withdrawals, blocks | confirmations, ms |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| `78582ea` | 23 | passed | 7,515 | 8 | 2 | 873 |
| `5974379`, three runs | 23 others | **failed** each time | 6,425 to 7,024 | 10 to 11 | 7 to 9 | 2,035 to 2,874 |
| `78582ea`, as a control | those others | **failed**, with **3,109 withdrawals late** | 5,654 | 14 | 15 | 17,551 |
| just before the change | 8 | **failed** | 7,401 | 9 | 4 | 1,794 |
| just after it | 8 | passed | 7,438 | 8 | 2 | 730 |
| `4c11f30`, seeds 1 to 3 | 23, 8 and 8 | passed each time | 7,466 to 7,547 | 7 to 8 | 2 | 493 to 835 |

Only the control broke a promise. The hosts of those 23 others took up to 45% of the time that a sequencer wanted. The losses followed the sequencers when they were moved to other machines, which was never explained.
At `4c11f30` the users' reads shared calls when many were waiting, which lightened the load. Each has had its own again since `5d46f40`.

### After load shedding

These ran on another ten machines of 8 cores, laid out as above, and each is one run. **None passed, and none broke a promise.** `4caaad1` is a control: it is from the time of the passes above.
It too needed over 9 ms of CPU a crossing here, against about 7 there, so these machines were slower. The runs were not alternated.

| build | seed | crossings a block | refused | deposits, blocks | withdrawals, blocks | confirmations, ms | CPU a crossing, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `eb9d1f1`, with an indexer | 1 | 7,522 | **1,541** | 8 | 3 | **1,260** | 8.2 |
| `9733b50` | 1 | 7,535 | **25,414** | 8 | 3 | **1,124** | 9.5 |
| `9733b50` | 2 | **6,829** | **60,843** | **9** | **6** | **1,203** | 10.2 |
| `9733b50` | 3 | 7,515 | **36,024** | **9** | **6** | **1,279** | 10.3 |
| `4caaad1` | 1 | 7,545 | 0 | **9** | **4** | **3,041** | 9.2 |
| `4caaad1` | 2 | 7,467 | 0 | 8 | 3 | **1,042** | 9.3 |

The waits are those of the slowest 1%. **The newer builds refuse requests that the old one carried**, as [shedding](../load-shedding.md) must once a request would wait a second, which is also this scenario's limit.

On the same machines, at `eb9d1f1`, heavier runs also broke no promise and left nothing unfinished:

| run | crossings a block | refused | deposits, blocks | withdrawals, blocks (longest) | confirmations, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| `scenarios/hosts/five-times-poisson.toml` | 4,576 | 145,980 | 15 | 10 (12) | 3,242 |
| The same with `--seed 2` | 5,691 | 242,445 | 16 | 11 (11) | 3,938 |
| `scenarios/peak.toml --load 10` | 6,553 | 2,537,206 | 13 | 11 (13) | 12,961 |

## The peak in three regions, through faults

`scenarios/hosts/three-regions.toml` is the peak with 2-second turns and without its limits on the usual waits. It ran on 12 machines of 4 cores
in three regions 80 ms apart, each with a sequencer, 3 or 4 operators and a watcher. Keelchain and the users were on a thirteenth, in a region that was neither cut off nor lost power.

| seconds | fault |
| --- | --- |
| 40 to 50 | One region is cut off, so Quay has no quorum |
| 80 to 104 | One machine in each region is cut off from the other nine |
| 130 | One region loses power and its unsynced writes, and is started again 2 s later |
| 160 to 200 | One machine is destroyed, and replaced with an empty one |

| | `00a3e28` | `bdf0a5a` | `5d46f40` | `38e7c09` |
| --- | --- | --- | --- | --- |
| Broken promises | **606 withdrawals late** | none | none | none |
| Longest stall of Quay | 23.9 s | 15.4 s | 14.5 s | 12.9 s |
| Longest withdrawal, blocks | 20 | 11 | 9 | 9 |
| Median confirmation on Quay | 432 ms | 413 ms | 481 ms | 470 ms |
| Keelchain vbytes a crossing | 186 | 172 | 112 | 113 |

All 179,651 crossings finished each time. At `5d46f40` every fault came 12 s sooner than listed. [The journal](../slow-links.md) has the cause of the first
failure. The bytes are over the usual 102 because deposits take the rescue path while any operator is away, which [has become cheaper](../frost-seal.md).

## A thousand blocks at the peak

`scenarios/hosts/thousand-blocks.toml` **passed** at `38e7c09`, on three 8-core machines for the nodes and one for
Keelchain and the users. All 1,501,156 crossings finished, at 102.8 vbytes and 9.5 ms of CPU each. The slowest 1% of deposits waited 7 blocks, and no
withdrawal more than 2. Quay begins to forget finished crossings at block 288, and [memory then grows far more slowly](../memory.md).

| the largest, MiB, at block | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Sequencer's memory | 567 | 724 | 798 | 817 | 856 | 865 | 905 | 919 | 930 | 932 |
| Operator's memory | 494 | 580 | 705 | 732 | 753 | 758 | 772 | 777 | 781 | 789 |
| Watcher's memory | 46 | 45 | 45 | 46 | 45 | 45 | 45 | 45 | 46 | 46 |
| Sequencer's disk | 136 | 374 | 498 | 599 | 783 | 795 | 817 | 816 | 825 | 866 |
| Operator's disk | 149 | 332 | 445 | 529 | 725 | 747 | 756 | 759 | 773 | 805 |

**Neither memory nor disk had quite stopped growing.** A sequencer gained 76 MiB of memory in the second 500 blocks, and its most was 935, so a longer run might pass our aim of 1 GiB.
That is about 100 MiB more than at `8706449`, which passed too, with 831 MiB a sequencer and 771 an operator. We haven't found why. A run at `a779d3d` had reached 1,317 MiB at block 900.

## As it would be deployed

**The question that one machine can't answer:** with 5 million wallets and a Keelchain node for each member, does the bridge refuse nothing in a run of withdrawals, while a region 80 to 240 ms from the others really loses power?
Its 52 replicas take 1.2 to 1.3 GiB each, 64 more Keelchain nodes check every block, and the run is 5,100 crossings a second, which is more than 32 cores carry. A killed process also keeps its unsynced writes.

`scenarios/hosts/as-deployed.toml` was rehearsed once, on three loopback hosts and 4 shared cores, in the dev profile. It had all of its wallets and blocks, but 4 sequencers, 4 operators, a tenth of the load and no delays.
One host, with a sequencer, an operator and a watcher, was killed at block 32.5 and started 24 s later, with the files that it had fetched emptied.
It passed: nothing was refused, and the slowest 1% waited 7 blocks in and 2 out. A sequencer reached 1,361 MiB, an operator 1,249 and a Keelchain node 218.

A second rehearsal had the full load and the three distances as [regions](../regions.md), with 4 sequencers, 8 operators and 400,000 wallets on 12 cores. The first region was dead for 8 of the run's 10 blocks.
Nothing was refused, no promise broke, and the slowest 1% waited 9 blocks in and 4 out, **which leaves withdrawals no margin**. Confirmations took 762 ms at the median.
It **failed** with 5 lots not yet taken, since its drain had been cut to 20 blocks to save time.

### On nine machines

One run, at `ff8393ea` on seed 9101, on virtual EPYC machines of 8 cores, whose processors can differ by a factor of two and whose traffic goes through tunnels that use those cores. The first region's two hosts lost power at block 31.2, for 24 s.

**No promise broke, but it failed four limits.** It refused 95,104 requests and paid 123,935 withdrawals of the 210,000 that it should have. The slowest 1% waited 16 blocks in and 10 out, against 10 and 4.
Until the run began it kept up with twice the peak, and over all 47 blocks the median confirmation took 516 ms. A few seconds after the power was cut, Quay stalled for 16.7 s. The rehearsal, with 4 sequencers, had shown nothing of that.

| region | each with its own Keelchain node | busy cores, mean | most | memory, GiB |
| --- | --- | ---: | ---: | ---: |
| first | the users and the miner | 1.1 | 3.9 | 2.3 |
| first | 2 sequencers, 4 operators | 2.7 | 7.9 | 11.7 |
| first | 1 sequencer, 6 operators | 2.8 | 7.9 | 13.5 |
| second | 2 sequencers, 4 operators | 2.4 | 5.9 | 12.8 |
| second | 1 sequencer, 6 operators | 2.2 | 7.0 | 14.3 |
| second | 2 sequencers, 4 operators | 2.4 | 6.3 | 13.7 |
| second | 1 sequencer, 6 operators | 2.1 | 7.4 | 14.0 |
| third | 2 sequencers, 4 operators | 1.9 | 7.3 | 12.6 |
| third | 1 sequencer, 6 operators | 2.5 | 7.0 | 13.9 |

A sequencer reached 3,026 MiB, an operator 1,553 and a Keelchain node 519.

### Nine machines again

The question: does [sizing a block by what the quorum has carried](../bugs/N800-a-backlog-too-large-for-any-turn.md) end the stall on real links? One machine showed that stall only behind an invented limit on bandwidth, and can't hold 52 states of 5 million wallets. So it takes the same nine.

One run, at `e57be100` on seed 9102, with the power cut at block 32.5. **No promise broke, and the long stall is gone, but it still failed three limits.** Other changes lie between the two commits, and the machines were not the same ones.

| | `ff8393ea` | `e57be100` | limit |
| --- | ---: | ---: | ---: |
| Longest stall, s | 16.7 | 4.3 | |
| Requests refused | 95,104 | **38,095** | 0 |
| Withdrawals paid | 123,935 | **180,333** | at least 210,000 |
| A deposit's wait, p99, in blocks | 16 | 10 | 10 |
| A withdrawal's | 10 | **7** | 4 |
| A sequencer's and an operator's memory, MiB | 3,026 and 1,553 | 1,712 and 1,346 | |

Confirmation took 587 ms at the median, and 13.7 s at p99. Between blocks 35 and 40 Quay made only 9 blocks in 15 s, with 15,000 to 21,000 requests open.
No machine that stayed up used all of its cores, so our guess is that the links bind: a bare quorum needs the farthest sequencers for every block. That was not measured.

| region | sequencers, operators | busy cores, mean | most | memory, GiB |
| --- | --- | ---: | ---: | ---: |
| first | the users and the miner | 1.2 | 2.9 | 2.4 |
| first | 2, 4 | 2.5 | 7.5 | 11.4 |
| first | 1, 6 | 2.7 | 7.9 | 12.9 |
| second | 2, 4 | 1.8 | 5.6 | 11.8 |
| second | 1, 6 | 1.9 | 5.7 | 12.9 |
| second | 2, 4 | 2.4 | 6.4 | 12.1 |
| second | 1, 6 | 1.8 | 5.6 | 13.1 |
| third | 2, 4 | 2.5 | 6.1 | 12.3 |
| third | 1, 6 | 2.5 | 7.5 | 13.4 |

### With request streams

The question: with [request streams](../request-streams.md), does a region's real loss of power still have Quay refuse requests? It takes the same nine machines, for the same reasons.

Two runs on seed 9103, with pipelined views, light operators and BBR, and the power cut at block 31. The second allows a leader its blocks' execution, and had other machines. **No promise broke, and fewer were refused, but both failed three limits.**

| | first | second | limit |
| --- | ---: | ---: | ---: |
| Longest stall, s | 3.5 | 3.1 | |
| Requests refused | **18,392** | **6,346** | 0 |
| Withdrawals paid | **195,686** | **207,732** | at least 210,000 |
| A deposit's wait, p99, in blocks | 10 | 9 | 10 |
| A withdrawal's | **6** | **7** | 4 |

The loss of power is no longer what stops Quay: the bare quorum confirmed about eight blocks a second for the next 14 s. Then, with hosts at up to 7.8 of their 8 cores, [honest leaders lost their turns](../bugs/RS1-honest-leaders-lose-turns.md).

### With the turn watch

The question: with [the turn watch](../turn-watch.md), does a bare quorum that is short of CPU keep its leaders, and does Quay then refuse nothing? The simulator has no load of withdrawals and no real loss of power, and one machine can't hold the load. So it takes the same nine.

One run on seed 9104, with the turn watch and a draft of [the cure for a leader that vanishes after voting](../bugs/N800-a-backlog-too-large-for-any-turn.md#a-leader-that-vanishes-after-voting). The first region's hosts were cut off and lost power at block 30.6, so no connection was reset.
The machines had BBR, but not the shipped setting for idle connections. **It met every limit and broke no promise. It still failed, because one host's disk of 8 GiB filled** at block 66, long after the load, and stopped its two sequencers.

| | before | now | limit |
| --- | ---: | ---: | ---: |
| Longest stall, s | 3.1 | 1.7 | |
| Requests refused | 6,346 | 0 | 0 |
| Withdrawals paid | 207,732 | 213,156 | at least 210,000 |
| A deposit's wait, p99, in blocks | 9 | 8 | 10 |
| A withdrawal's | 7 | 4 | 4 |

No sequencer complained of a leader, and none set a budget. Confirmation took 0.6 s at the median, and 4.0 s at p99. The busiest moment of each host took 6.7 to 7.9 of its 8 cores.
After the loss of power, all 30 other operators fetched the whole state, and most did so twice. Operators used 4,662 s of CPU, three times the sequencers'.

### With a returning operator that stays full

The question: does the release's code pass `as-deployed` outright, now that an operator which returns keeps its state? It takes the same nine.

Two runs at `f0d63063` on seed 9105, on other machines than the last, with both shipped settings for TCP and the power cut at block 32. **No promise broke, but neither passed.**
In the first, the same host's disk filled again, after the load. For the second, one of its sequencers moved to the region's other host, and nothing else changed.

| | first | second | limit |
| --- | ---: | ---: | ---: |
| Longest stall, s | 1.4 | 1.6 | |
| Requests refused | **25,635** | 0 | 0 |
| Withdrawals paid | **187,513** | 213,148 | at least 210,000 |
| A deposit's wait, p99, in blocks | 9 | 9 | 10 |
| A withdrawal's | **6** | **5** | 4 |
| Confirmation's median and p99, s | 0.4, 5.4 | 0.4, 3.6 | |
| Operators' CPU, s | 4,690, with a longer drain | 2,162 | |

In neither did a sequencer complain of a leader, or set a budget. The first run's refusals were all of withdrawals, so they were probably the state's own "no room". That was not traced. Its two slowest machines lost over a fifth of the time that they wanted to their hosts.
The 30 surviving operators again [fetched the whole state](../bugs/MR1-every-operator-becomes-full.md), twice in the first run and once in the second. Our guess is that this costs the block that withdrawals now miss, since hosts used up to 7.8 of their 8 cores.

### With the attesters spread

The question: is it the operators' fetching of the state that costs withdrawals their block, and does `as-deployed` pass [without it](../bugs/MR1-every-operator-becomes-full.md#fix)? It takes the same nine machines, which play the old and the new build in turn.

**All three runs passed.** The old build is `75e31bc7`, and the new one differs only in the rota. The first region's hosts were cut off and lost power at block 31.5, for 24 s, and the layout was the first one above.
All had BBR, and the third also the shipped setting for idle connections. The machines lost 6 to 58% of the time that they wanted to their hosts.

| | new, seed 9106 | old, seed 9106 | new, seed 9107 | limit |
| --- | ---: | ---: | ---: | ---: |
| Fetches of the whole state | 2 | 37 | 2 | |
| Operators' CPU, s | 907 | 2,860 | 859 | |
| Most busy cores of a host that stayed up | 6.6 | 7.4 | 6.3 | |
| Longest stall, s | 1.4 | 1.2 | 1.1 | |
| Requests refused | 0 | 0 | 0 | 0 |
| A deposit's wait, p99, in blocks | 9 | 9 | 8 | 10 |
| A withdrawal's p99, and its mean | 2, 1.57 | 3, 1.81 | 2, 1.51 | 4 |
| Confirmation's median and p99, s | 0.54, 1.4 | 0.60, 2.0 | 0.51, 1.3 | |

So the fetching cost withdrawals a block here. The old build passed too, which it had not on other machines, so part of the earlier misses may have been those machines', or mended since. No disk filled.

### The release's build

The question: does the release's build pass too, on other machines and new seeds, with [the cure for a voter that asks the dead](../bugs/N800-a-backlog-too-large-for-any-turn.md#a-voter-that-asks-the-dead) and when links lose 0.03% of their packets? It takes the same nine.

**Both runs of `e03e32db` passed**, with both shipped settings for TCP and the power cut at block 31.5. The tunnels' packets may be of up to 60,000 bytes, so a byte is lost less often than on a real link. The machines lost 2 to 26% of the time that they wanted.

| | seed 9108 | seed 9109 | limit |
| --- | ---: | ---: | ---: |
| Longest stall, s | 1.0 | 1.1 | |
| Requests refused | 0 | 0 | 0 |
| Withdrawals paid | 213,468 | 213,527 | at least 210,000 |
| A deposit's wait, p99, in blocks | 8 | 8 | 10 |
| A withdrawal's | 2 | 3 | 4 |
| Confirmation's median and p99, s | 0.44, 1.3 | 0.36, 1.5 | |
| Fetches of the whole state | 2 | 3 | |
| Operators' CPU, s | 788 | 797 | |

## A sequencer on each of twelve machines

**The question that one machine can't answer:** how many transfers a second does Quay confirm when each sequencer has 8 cores? Twelve sequencers at 140,000 a second would need over 60 cores.
The users and the operators take a machine each, so it needs fourteen.

[A sequencer's stages](../sequencer-stages.md) has the three runs. 84,000 a second passed, and 105,000 did not.

### At twice the capacity

**The question that one machine can't answer:** does Quay keep 90% of its work at twice its capacity, through faults, and answer every request within 10 s? On one machine the users share the sequencers' cores, so the overload starves what offers it.
Sequencers of 4 cores are the largest whose capacity one machine of users can double. So it takes twelve of those, one more for the operators, and 8 cores for the users.

These are `twelve-machines.toml` with `--load`, and the overloaded runs have 25 blocks. In those with faults, the leader was killed every 14 s and started 6 s later. There were no cheats, and only transfers. Each row is one run, with the turn watch.

| a sequencer's cores | offered a second | faults | confirmed a second | slowest verdict, s | the users |
| ---: | ---: | --- | ---: | ---: | --- |
| 4 | 56,000 | | Not measured | 7.3 | Late. Their host took 46% of the time that they wanted, and was replaced |
| 4 | 56,000 | | 56,000, with a growing backlog | 2.3 | |
| 4 | 112,000 | | 56,000 | 4.8 | On time |
| 4 | 112,000 | 3 | About 57,000 | **12.9** | About 10 s late |
| 2 | 35,000 | | 34,000 | 2.9 | |
| 2 | 70,000 | 3 | About 34,000 | **31.8**, which **broke promise 3** 11,553 times | About 20 s late |

**Quay kept all of its work, and with no faults answered within 5 s. The runs with faults don't settle the 10 s.** A wait counts from when a request was due, and the users' one task that starts requests fell behind.
At most 163,000 requests were ever open, which is under 5 s of work, and the last was started 10 or 20 s after the load should have ended. No honest turn was lost. The timeline hid the lateness, and both [are mended](../changed-tests.md).

### With users that are on time

The question: with the users mended, is every request answered within 10 s at twice the capacity, through faults? It takes the same fourteen machines.

Two runs at `f0d63063`, with 2 cores for each sequencer and the same seeds and faults, but on other machines.

| offered a second | faults | confirmed a second | slowest verdict, s | longest stall, s | the users were late by |
| ---: | --- | ---: | ---: | ---: | --- |
| 35,000 | | 35,000 | 0.9 | 0.5 | 9 ms |
| 70,000 | 3 | 52,000 | 4.5 | 2.9 | 53 ms |

**Every request was answered within 5 s, but this was only about 1.3 times the capacity.** These machines, or this build, carried half as much again as the last. So twice the capacity with faults is still not shown.

### Twice the capacity that the same machines showed

The question: on machines whose capacity is measured first, does Quay keep 90% of it at twice that load, through faults, and answer every request within 10 s? It takes the same fourteen machines.
A second followed from the answer: why does a transfer cost a sequencer more CPU in an overload? For that, three sequencers were profiled at both loads.

The build is `75e31bc7` with the new rota, each sequencer has 2 cores, and each run has 25 blocks. What was confirmed is what was offered and not refused. No promise broke, and the users were on time to within 0.4 s where that was read.

| machines | offered a second | faults | confirmed a second | of the capacity | slowest verdict, s | longest stall, s |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| First | 46,200 | | 46,200, with none refused | | 1.5 | 0.6 |
| First | 56,000 | | 43,400 | 94% | 3.5 | 0.5 |
| First | 92,400 | | 39,700 | **86%** | 7.1 | 0.8 |
| First | 92,400 | The leader is killed three times | 39,000 | **84%** | 4.7 | 0.9 |
| Second | 46,200 | | 45,600 | | 2.4 | 0.9 |
| Second | 92,400 | | 41,700 | 92% | 4.5 | 0.8 |

**Every request had its verdict within 10 s, but Quay kept only 84 to 92% of its work.** The faults cost little. We had guessed at the cost of refusing, and at the governor, whose first budget is a fifth of what it settles on. The profile showed [gaps among nonces](../bugs/NR1-refusals-slow-a-busy-account.md) as the largest rise.

A third question: how much does [NR1's cure](../bugs/NR1-refusals-slow-a-busy-account.md#fix) win back? It takes the same fourteen, which play the builds before and after it in turn.

**One pair of runs showed no gain.** These were other machines again, with no faults, on which `e03e32db` confirmed 50,400 a second and refused none. That may be under their capacity. The two builds differ by other changes too, and the users were up to 0.7 s late.

| offered 100,800 a second | confirmed a second | of 50,400 | slowest verdict, s | sequencers' CPU, s |
| --- | ---: | ---: | ---: | ---: |
| `372347f6`, before | 47,200 | 94% | 4.7 | 887 |
| `e03e32db`, after | 46,200 | 92% | 5.3 | 882 |

The search was about 3% of a sequencer's CPU, which is less than runs differ by. So it explains at most part of the loss, and the rest is not traced.

### Crossings at twice the capacity

On one 32-core machine, `crashes-and-cheats` at `59c5cdb0` carried 6,734 crossings a block at load 4.5 and refused nothing. At load 9 it carried 5,243, which is 78%, and its slowest verdict took 13.8 s.
The question: is that Quay's doing, or do the users starve the nodes whose cores they share? It takes a machine for the users, and twelve of 2 cores, so that one sequencer can be killed at a time.

Each of the twelve had a sequencer, three or four operators and a watcher, and played `overload/steady.toml` at `372347f6`. There were no cheats. Each row is one run, no promise broke, and the users were on time.

| load | faults | crossings a block | refused | slowest verdict, s | longest stall, s | slowest withdrawal, blocks |
| ---: | --- | ---: | ---: | ---: | ---: | ---: |
| 3.2 | | 4,514 | 0 | 4.4 | 2.0 | 4 |
| 6.4 | Five machines are killed, each for 6 s | 3,914, which is **87%** | 475,134 | **16.6** | 3.8 | 11 |

An earlier build refused 1,099 requests at load 3.5, so 3.2 is near the capacity.

**It is Quay's doing.** Most sequencers turned nothing away for the first 21 s, by when 70,000 requests were open: [NR2](../bugs/NR2-an-overload-passes-for-a-stall.md). After that, at most 9,000 were open.
