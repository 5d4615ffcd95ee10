# Request streams

Figures marked *prototype* are from an independent review's throwaway build of 2212981f. Those under [Measurements](#measurements) are of the product, over [links that carry packets](packet-links.md). The others are derived.

## The problem

A request goes to the leader, and then crosses to everyone in a block. Far apart, that fails in four ways at once:

1. A new leader's connections have been idle, so TCP starts slowly. A 2 MiB block needs about eight round trips.
2. One connection to each voter carries all of the load. With 0.03% loss and 240 ms, CUBIC carries about 3,000 requests a second.
3. Overdue requests are forwarded to all, and then cross again in blocks.
4. The governor takes the stalled blocks for Quay's capacity, and refuses requests after the stall has ended.

On real machines, a region's loss of power refused 13,414 requests while no sequencer used 2 of its 4 cores.

## Options

At 5,000 requests a second, with 0.03% loss, when the leader and two others vanish (prototype):

| design | longest stall, s | refused | verdict |
| --- | --- | --- | --- |
| Today's | 2.1 to 5.2 | 4,708 to 40,377 | The problem |
| Today's, with BBR | 1.5, 1.6 | 0 and 10,345 | Ship it as a setting of the host, but it is no cure |
| [Pipelined views](pipelined-views.md) alone | 1.2, 1.3 | 11,645 and 45,268 | |
| Proposals that only name requests | 1.0, 2.2 | 0 and 22,043 | |
| **Both** | 0.7 to 1.4 | 0 in three runs | Chosen |
| Both, with BBR | 1.6 | 0 | |
| Both, with BBR, at 12,000 a second | 1.4, and 3.1 on shared cores | 0 and 102,932 | None was run at 20,000, so the target of 1.5 s is in doubt |
| Batches with certificates of availability | Not run | | Two more hops, and nine votes on a block prove the same |
| Erasure-coded blocks | Not run | | Alpha, and it certifies with a verdict that ours can't make deterministic |

## The design

### Streams

Each sequencer sends the requests that it has admitted to all its peers. Its stream is their encodings, end to end, and a request's name is its offset there. A stream is named by its seat and a random number that is drawn at each start, so it needs no disk.
Every message also carries a report: how much the sender holds of each stream, its Keelchain tip, and any complaint of the leader. Peers check signatures as batches come, and ignore a forger for 10 s.

Messages leave in rounds, every 50 ms or [twice for each busy block](sequencer-cpu.md#the-changes). A stream comes only from its owner. A receiver that finds a gap says so, and the owner goes back, leaving out what no longer waits.

Votes share the connection, so a stream must not fill the socket's buffer. What is unreported is kept to 128 KiB, plus what was both sent and reported in the last 1.5 s.
The rest waits in the pool, where each queue gets equal bytes of the stream. So a duty doesn't wait behind users' requests on a full link.

### Thin proposals

A proposal carries the header, the facts, runs of names, and a digest of what it names of each stream. The voter rebuilds the whole block, and the engine checks that against the digest that is voted on.
This is only compression: the stores, repair and followers still see whole blocks, and no rule of the state changes.

A leader names only a little beyond what a quorum has reported: 256 KiB of a stream, or far apart 16 KiB and what the voter has lately taken. A voter that has still not been sent something after a round trip and 100 ms asks the leader.
For the next 10 s the leader spells out that stream's unreported requests for that voter. It does the same for a stream whose owner has been silent for 400 ms.

### Admission

The governor stays, and has learned what a stall is. For 20 s after a gap in the blocks, a backlog is no overload if the load is what Quay carried before. A first budget leaves the stall's time out, and one that is far too low doubles every 300 ms.

A door acknowledges a batch at once, and a client that hears nothing tries another. But in a stall every batch is slow, and sending each again would multiply the load. So a batch goes to a further node only once a later batch has overtaken it, apart from one scout at a time.
A sequencer that is given a request which a quorum already holds in another stream waits four blocks before it streams its copy.

### Censors

A sequencer complains in its report of a leader that keeps its stream waiting, and seven complaints end the turn. [The turn watch](turn-watch.md) has the rule, and the one that it replaced.

### Facts

A leader proposes no Keelchain block above the one that a quorum has reported. Otherwise a voter that waits for its Keelchain node holds up every transfer. Cheats that report an old tip do no more than they could by not voting.

### Where it differs from the paper design

| on paper | as built | why |
| --- | --- | --- |
| Batches chained by digests, with gaps fetched from anyone | Offsets, and only the owner resends | No relayed forgery is possible. If the owner dies, the leader spells its requests out. |
| A second stream for duties | One stream, filled evenly from the pool's queues | The shares are the same, with one window. |
| A fixed window in place of the governor | The governor, told about stalls | It also shares the room between kinds of work, by their cost. |
| Equal bytes for each stream, and half of the median turn | How much a wait grows | It needs no account of what a block holds. |
| Voters refuse the block | They complain, and end the turn together | A censor that also used up its timeouts would have kept its turn for 4.5 s. |

## What it deletes

`forwarding.rs`, `forward_targets/`, the resending of overdue requests, the guess at the next leader, `requests_max` and its four constants, `has_passed_over` and `Filling`.

### Why the gaps between busy blocks stay

The gaps (`gathering.rs`) were on the list to delete, as a rule that held throughput down. That part is gone: no gap follows a block of 12,288 requests or more, and far apart they are a quarter as long.
What is left does a job that streams don't. Streams take the requests out of a proposal, but each block still costs twelve nodes their votes and flushes, and every follower a certificate.

| at the peak | with the gaps | without |
| --- | --- | --- |
| Quay blocks in 2 s | [8 or 9](quiet-profile.md) | [33](cpu-a-crossing.md#what-was-changed), on a build from before streams |
| CPU, against today's | 1 | Up to 1.9 (derived): 12 empty blocks cost [45% as much as a loaded 2 s](quiet-profile.md), though not all of that is by the block |
| Median confirmation, ms | About 240 | 91, on that build |

So deleting them would buy 150 ms that no limit asks for, with CPU, whose target [is missed](bugs/JM1-sequencers-take-more-cpu.md) already. They cap Quay at 61,000 requests a second only while its blocks are under that size, and a backlog ends that.

## Measurements

`lost-region`, with 0.03% loss, on one 32-core machine whose host was busy: it delivered 2 to 11% of the packets over 5 ms late. Each run offered about 720,000 transfers. Views were not yet pipelined.

| build | links | seed | refused | confirmation's median and p99, s | longest stall, s |
| --- | --- | --- | ---: | --- | ---: |
| `3edd056c`, before | CUBIC | 9401 | 360,201 | 2.6, 24.5 | 3.6 |
| Streams | CUBIC | 9401 | 21,722 | 2.4, 9.9 | 1.5 |
| `3edd056c`, before | BBR | 9401 | 177,926 | 0.8, 7.2 | 4.0 |
| Streams | BBR | 9401 | 0 | 1.1, 3.3 | 2.9 |
| Streams | BBR | 9402 | 0 | 1.2, 2.4 | 0.8 |
| Streams | BBR | 9403 | 0 | 1.2, 2.2 | 1.3 |

## The roofline

At 140,000 transfers a second and 144 bytes each, a leader sends 1.8 Gbit/s today. With streams each sequencer sends 0.15, or 1.7 MB/s on each connection.
With 0.03% loss that is four times what CUBIC carries over 240 ms, so the deployment must use BBR. [A sequencer's stages](sequencer-stages.md) has the rest.

## What an attack on paper found

An independent review found no fork, but refuted the first draft's rules for censors and admission. A reading of the rules as built found [JR1](bugs/JR1-two-answers.md) and [JR2](bugs/JR2-short-honest-turns.md).

| first draft | attack |
| --- | --- |
| After a fetch, the leader took only what nine had reported to it | Cheats report to six voters and not to the leader, which must then leave out what they demand. Every honest turn shrinks to a second. |
| A block had to hold half of what the voter could have executed | Under overload no honest leader meets that. |
| A request counted while it could still land | A stranger empties its account and refills it, so that an honest leader seems to have censored it. |
| Shares and times were read from the proposal | A leader labels its padding as another's stream, and dates each block as its parent. |
| Duties shared one window | Cheating operators fill it, and the honest one's offers are refused. |
| Gaps were taken from anyone | A relayed forgery muted an honest stream. |
| The window was what a stream had lately drained | Clients that fail over find idle streams with no room. That was the governor's mistake again. |

## What is left

- In an overload, three cheats' streams take a quarter of the room.
- [The rule against censors](turn-watch.md#what-is-left) has a list of its own.
