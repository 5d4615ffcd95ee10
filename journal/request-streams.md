# Request streams

**Status: designed, and not built.** Figures marked *prototype* are from an independent review's throwaway build of 2212981f, over [links that carry packets](packet-links.md). The others are derived.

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
| Batches with certificates of availability | Not run | | Two more hops, and nine votes on a block prove the same |
| Erasure-coded blocks | Not run | | Alpha, and it certifies with a verdict that ours can't make deterministic |

## The design

**Streams.** Each sequencer sends the requests that it has admitted to all its peers, in numbered batches. Each batch names the digest of the one before. A stream is named by its seat and a random number that is drawn at each start,
so it needs no disk, and a receiver keeps only a seat's newest stream. Duties, reclaims, cancels and reports have a second, small stream. Peers check signatures as batches come, and stop reading a stream that carries a forgery.
Each batch, or an empty one every 100 ms while anything waits, reports how far its sender holds every stream. A gap is fetched from anyone who has reported past it.

**Thin proposals.** A proposal carries the header, the facts, and for each stream a range, the digest at its end and the positions left out. The voter rebuilds the whole block, and checks it against the header.
It asks the leader for any range that it lacks or holds otherwise. This is only compression: the engine, the stores, repair and followers still see whole blocks, and no rule of the state changes.
After a stream has cost a fetch, the leader takes from it only what a quorum has reported.

**Admission.** A stream may hold only so many bytes that are neither in a confirmed block nor dead. Receivers enforce a fixed bound. The sender keeps to a lower one, which is what its stream has lately drained in 3 seconds, and a lost turn doesn't count towards that.
A request that finds the window full is answered `busy` at once, with each kind of request keeping its share. One that is admitted is never shed. So every request has a verdict within seconds.
A client that gets no acknowledgement within 250 ms tries another sequencer. Two streams may then hold one request, and the second copy is left out as a spent nonce.

**Censors.** The leader takes equal shares from all streams that wait. From 1 second into a turn, a voter refuses a block if some stream has a request that:

- a quorum reported over a second ago, stretched with the timeouts, and
- could still land after this block.

It excuses a block that took at least as much from that stream as from any other, and that holds half of what the voter itself could have executed since the parent. Padding thus fills only a cheat's own share, and a trickle loses the turn.
An honest leader hears at least six of the nine reports, so it can fetch the request. A turn's first second is exempt, so no set of refusals can halt Quay. These verdicts are local, so the engine must keep ignoring them when it certifies.

**Facts.** A leader proposes a Keelchain block only once a quorum has reported that tip, in the same reports. Otherwise a voter that waits for its Keelchain node holds up every transfer.

## What it deletes

`forwarding.rs`, `forward_targets/`, the pooling and resending of peers' requests, `requests_max` and its four constants, `has_passed_over`, `Filling`, and the governor's shedding of users' requests. The governor still paces deposits.

## The roofline

At 140,000 transfers a second and 144 bytes each, a leader sends 1.8 Gbit/s today. With streams each sequencer sends 0.15, or 1.7 MB/s on each connection.
With 0.03% loss that is four times what CUBIC carries over 240 ms, so the deployment must use BBR. Execution is serial, at 3 µs a transfer, which allows 280,000. A withdrawal takes 20 µs, which allows 50,000, and is untraced.
