# Hostile peers and callers

An independent review halted Quay with one sequencer, froze every follower with another, and filled a node's memory from outside in 11 seconds.
The five attacks had one cause: work was done, or memory held, before anyone had been charged for it. Each is now a test.

| attack | before, as the review measured it | now |
| --- | --- | --- |
| Blocks full of keys, to four voters | 0.63 s to name a block, on the thread that votes; 5 or 6 blocks in 150 s | 2.4 ms; 228 blocks in 150 s, as on an idle Quay |
| The same keys from a stranger, on 64 connections | an honest call waited 3.4 s | 47 ms, while the stranger made 858 calls a second |
| `/metrics`, never read | 4,622 MiB | under the bound [below](#how-far-a-node-grows) |
| Snapshot chunks that nobody asked for | 63 MiB became 2,194 | 63 MiB became 77 |
| 17 full blocks under one certificate | a run of 67 MiB, which no follower would read | the longest run is 11 MiB |
| A snapshot, one row every 4 s | held for as long as the cheat liked | left after 5 s |

## One limiter

There were three: connections by address, a budget of bytes in front of some routes, and a waiting room for the signers' route. Routes were
open unless someone remembered to wrap them. The limiter now lives in `node::serve`, so a route can't be served without it.

The signers' waiting room dropped the oldest calls, so no number of addresses could keep a member out. Sharing by address alone would
lose that: 128 addresses leave each party 1 MiB (derived), and a coordinator keeps 512 calls open. So a connection that has carried a signed
call is counted as that member's, with the weight of 32 addresses if it is a sequencer.
Greed was at first what a party held at that moment. [A later review](reviews-of-the-cures.md#bytes-from-peers-and-strangers) froze followers with that.

For time, a token bucket for each address would hold a busy relay back while the thread was idle. Deficit round robin holds nobody back: a party that has
used 5 ms yields until the others have run.

### How far a node grows

Moving the budget passed the review's test, and was not enough. `growth::` tried other floods, each on a fresh sequencer:

| flood, from one address | with the budget moved, MiB | now, MiB |
| --- | ---: | ---: |
| 1,000 bodies that never end | | 150 |
| 4,000 heads that never end | 148 | 150 |
| `/metrics` on 4,000 connections | 278 | 162 |
| 400,000 calls whose refusals nobody takes | 832 | 96 |
| 100,000 calls with 250 headers of one byte each | 638 | 104 |
| 128,000 bodies that never begin | 250 | 80 |
| 50,000 reads of 1,024 empty keys | | 102 |
| a peer's largest messages, on four channels | 34 | 34 |

HTTP/2 brings a thousand calls in one read and starts a task for each, and every other connection did the same before the first task ran
and was refused. So a head is now charged as it is parsed, a connection pays for its own buffers, refusals are counted too, and calls that follow a hang-up get no task.
The flood of headers then took 210 MiB in one run and 256 in the next. I blamed the allocator and raised a header's price, and it took 314. The cause was Tower's
adapter for hyper, which puts a call off until its task first runs, so nothing was being charged early after all.
An answer is also copied to its exact size: `/metrics` was built in a buffer that doubled, and 128 MiB of answers took the node to 330.

### The other servers

`no_caller_grows_any_other_server_…` with `EVERY_ATTACK=1` makes eleven floods at each, a new process for each. One run of a development build, on a crowded machine, in MiB:

| server | 10,000 wallets' streams | the worst flood | the same two with TLS |
| --- | ---: | ---: | ---: |
| relay | 107 | 137 | 106, 138 |
| operator | 44 | 132 | 35, 162 |
| watcher | 6 | 122 | |
| `ferry web` | 72 | 130 | |
| wallet service | 42 | 194 | 50, 195 |

That takes ten minutes, so by default it makes only two: the streams, and bodies that never end. The wallet service's worst, refusals that nobody takes, is not among them. Its callers had no token.

## Runs

Either a follower learns to read a run of any length, or consensus makes no long ones. Sending headers first and then a body a frame does the first, but the replica
confirms a run whole, so memory would still be the cheat's to choose. So voters refuse a block that isn't empty on top of 8 MiB with no certificate.
The review suggested 16 MiB. A node reads four runs at once for strangers, and a run can take 11 times its size once decoded, so I took less.

A sequencer that was away fetches blocks without their certificates, and can still hold a long run. It answers [`pruned`](bugs/QC4-relay-stuck-behind-a-long-run.md) for that height. Any block past the limit had
six honest voters with a nearer certificate, and followers move on to them.

## The dearest message

`fuzz`'s `dearest` test finds each list in each kind of message by trial, and fills it. Its first version ranked broken messages too, and
found little but serde reserving 1 MiB for a length that nothing followed. Times are of one core on a busy machine.

| message | limit, KiB | most memory, KiB | most time, ms |
| --- | ---: | ---: | ---: |
| a call to submit requests | 1,024 | 3,696 | 10 |
| any other call | 1,024 | 1,152 | 3 |
| a leader's block, off the thread that votes | 4,096 | 45,322 | 139 |
| forwarded requests | 2,048 | 22,662 | 88 |
| a snapshot's chunk | 4,096 | 5,893 | 5 |
| a signer's answer | 1,024 | 24,576 | 34 |
| a node's answer to a request or a look-up | 4,096 | 49,148 | 40 |
| a run of blocks | 16,384 | 181,302 | 570 |

The worst request is a graph with one claim, whose map has room for eleven. A batch of requests pays for that.

A dealing's keys now stay bytes. The few other keys in requests are still parsed as they are decoded: a batch is counted first, and a key then costs less
than the signature beside it. My first try made the dealing's keys plain arrays, which JSON can't have as a map's keys. The search found that.

## What it costs

`ferry quay-bench` on one machine of 8 cores, three runs of each build in turn, before the last two changes to the limiter:

| load | build | sequencers' cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 12 sequencers, 10,000 transfers a second | before | 4.09 to 4.45 | 305 to 333 | 443 to 488 |
| | after | 4.10 to 4.43 | 307 to 338 | 441 to 470 |
| 4 sequencers, 20,000 transfers and 20,000 reads a second, from one address | before | 3.11 to 3.24 | 375 to 495 | 633 to 1,009 |
| | after | 3.23 to 3.61 | 502 to 753 | 1,118 to 1,493 |

The first is unchanged. The second carries the same rate with longer waits. One party there uses up slice after slice, which is the likely cause, but I didn't isolate it.

The whole bridge at half the peak for 20 blocks, one run of each on that machine, took 16.4 ms of CPU a crossing before and 15.7 after.

## Full blocks, and the links

A [later review](reviews-of-the-cures.md#bytes-from-peers-and-strangers) left four ways to pass the bound, all reasoned. The dearest requests turned out not to matter: a block's budget admits only 1,560 of them (derived).
Plain transfers were enough, since the limits counted runs and calls, and not bytes. Figures are measured, by `relay`'s `growth::` tests, with glibc's allocator.

| one party | before, MiB | now, MiB |
| --- | ---: | ---: |
| A leader makes 24 full blocks. Its follower and their server, in one process | 370 | 164 |
| A stranger asks for a full block 300 times, and reads nothing | 290 | 145 |
| The same in JSON | over 256 | 113 |

A follower read 17 full blocks ahead, and now stops at 2 MiB. A server decoded each block, cloned it and encoded it again, and now sends the stored bytes. I expected that to be enough, and it took 351 MiB:
blocks were still read first and refused afterwards, by the hundred. So the limiter is now paid before the read, from sizes that the replica has in memory.

**The links have a thread of their own.** commonware spawns its tasks on one runtime, so the wrapper that already gave it our clock now also moves the links' tasks. A second worker on the same runtime would have been one line,
but two cheats could take both. With one peer sending 4 MiB messages as fast as it could for 20 s, the victim's other threads used 7.8 s of CPU before and 0.3 s now (measured, `questions::a_peers_flood_…`).

The second thread costs about a tenth more CPU: 14% in two runs with 400,000 wallets, and less in those below. `ferry quay-bench --seconds 12 --wallets 20000 --rate N`, three runs of each build on 8 cores (measured):

| transfers a second | 12 sequencers' cores, before | now | p99 in ms, before | now |
| ---: | --- | --- | --- | --- |
| 500 | 1.92 to 2.60 | 2.13 to 2.17 | 142 to 164 | 137 to 146 |
| 5,000 | 1.28 to 1.47 | 1.39 to 1.54 | 411 to 415 | 411 to 416 |

It also took away the brake of a shared thread, so a channel's one queue, of up to 1,536 messages of 4 MiB, could have filled. The links' thread now empties it into a short queue for each peer, and peers are read in turn.
That also keeps cheats' forwarded requests from crowding out an honest peer's, and replaces the snapshots' own queues. The flood grew a node by 42 MiB before and 40 now, so for one peer that queue was no danger to memory.

A peer that read slowly could have 160 MiB waiting for it (derived). An answer now holds part of 17 MiB until the link has encrypted it. Only a unit test holds that: no test keeps a link half open.

## The bounds on a sequencer's links and queues

Each peer may send only so many bytes a second on each channel, 48 MiB for blocks, and the rest is dropped unread. It is sent at most 16 MiB a second of blocks that it asks for,
and at most 17 MiB of answers wait on a channel for it to read them. The links encrypt and decrypt on a thread of their own, and keep a short queue for each peer, which are read in turn. The thread that
votes reads a block's header and hashes its body. It is decoded on another thread, and only if it is the leader's proposal.

Paying requests, strangers' free requests and each operator's or sequencer's duties have separate queues,
and blocks draw from all in turn, after the first 128 duties and reclaims. The queue that has gone unserved for longest is first. Members share a block's work for duties equally: about 300 small ones or 330 KiB in all, and one for each member in any case. A sequencer answers `busy` when a request's queue is full, when
another request with the same nonce is waiting, or when the fees of an account's waiting requests would
exceed its balance.

## What is left

- Strangers behind a member's own proxy can keep out its first call, before it has proved itself.
- A snapshot can still be dragged out to a second for each MiB of the state, by each cheat in turn.
