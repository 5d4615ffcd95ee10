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
| Both, with BBR | 1.6 | 0 | |
| Both, with BBR, at 12,000 a second | 1.4, and 3.1 on shared cores | 0 and 102,932 | None was run at 20,000, so the target of 1.5 s is in doubt |
| Batches with certificates of availability | Not run | | Two more hops, and nine votes on a block prove the same |
| Erasure-coded blocks | Not run | | Alpha, and it certifies with a verdict that ours can't make deterministic |

## The design

**Streams.** Each sequencer sends the requests that it has admitted to all its peers, in numbered batches. Each batch names the digest of the one before. A stream is named by its seat and a random number that is drawn at each start, so it needs no disk.
A receiver learns a stream's name only from its owner, and keeps a stream while its owner uses it or six peers report it. Duties, reclaims, cancels and reports have a second stream, with a share for each member and one for reclaims, as their queues have today.

Each batch, or an empty one every 100 ms while anything waits, reports the name, length and last digest of every stream that its sender holds. A gap is fetched from anyone who has reported past it,
but taken only under a digest that came from the owner, or in four reports. Peers check signatures as batches come, and stop reading from whoever supplied a forgery.

**Thin proposals.** A proposal carries the header, the facts, and for each stream a range, the digest at its end and the positions left out. The voter rebuilds the whole block, only for the view's leader, and checks it against the header.
It asks the leader for any range that it lacks or holds otherwise. This is only compression: the engine, the stores, repair and followers still see whole blocks, and no rule of the state changes.
The leader takes whatever six have reported, and may take more. After a stream has cost a fetch, it sends that stream's requests inline until nine have reported them.

**Admission.** A request has one try. It is dead once it is inadmissible at its place in a block, and its sequencer then tells the client so. A stream may hold only a fixed number of bytes that are neither confirmed nor dead, and may send only so many a second.
A receiver that lags pauses, and blames nobody. The sender keeps to a lower bound only once its oldest request has waited through 3 seconds of live turns. A request that finds no room is answered `busy` at once, with each kind keeping its share.
A client tries another sequencer if it has no acknowledgement within two round trips, or no verdict within about a second, up to four. Two streams may then hold one request, and the second copy is dead.

**Censors.** The leader takes equal bytes from all streams that wait. From 1 second after it entered a turn, by its own clock, a voter refuses a block if a live request that nine reported over a second ago is still left out. That second stretches with the timeouts.
It excuses the leader if, over the turn so far:

- that stream got as many bytes as any other, within one request, counting only requests that landed and are in the voter's own copy of the stream; and
- the turn has carried half of what the median recent turn confirmed in that time, or its blocks have spent a budget or met a cap.

Padding thus fills only a cheat's own share, and a trickle loses the turn. An honest leader hears at least six of the nine reports, so it takes the request. A turn's first second is exempt, so refusals can't halt Quay.
These verdicts are local, so the engine must keep ignoring them when it certifies.

**Facts.** A leader proposes the highest Keelchain block that a quorum has reported reaching. Otherwise a voter that waits for its Keelchain node holds up every transfer. Cheats can stop reporting, so after a second the leader goes by its own node.

## What it deletes

`forwarding.rs`, `forward_targets/`, the pooling and resending of peers' requests, `requests_max` and its four constants, `has_passed_over`, `Filling`, and the governor's shedding of users' requests. The governor still paces deposits.

## The roofline

At 140,000 transfers a second and 144 bytes each, a leader sends 1.8 Gbit/s today. With streams each sequencer sends 0.15, or 1.7 MB/s on each connection.
With 0.03% loss that is four times what CUBIC carries over 240 ms, so the deployment must use BBR. Execution is serial, at 3.5 µs a transfer, which allows 280,000. A withdrawal takes 20 µs, which allows 50,000, and is untraced.

## What an attack on paper found

An independent review found no fork, but refuted the first draft's rules for censors and admission. The design above has its mends, which nobody has attacked yet.

| first draft | attack |
| --- | --- |
| After a fetch, the leader took only what nine had reported to it | Cheats report to six voters and not to the leader, which must then leave out what they demand. Every honest turn shrinks to a second. |
| A block had to hold half of what the voter could have executed | Under overload no honest leader meets that. |
| A request counted while it could still land | A stranger empties its account and refills it, so that an honest leader seems to have censored it. |
| Shares and times were read from the proposal | A leader labels its padding as another's stream, and dates each block as its parent. |
| Duties shared one window | Cheating operators fill it, and the honest one's offers are refused. |
| Gaps were taken from anyone | A relayed forgery muted an honest stream. |
| The window was what a stream had lately drained | Clients that fail over find idle streams with no room. That was the governor's mistake again. |

Two targets are still in doubt. A censor that also uses up its timeouts holds its turn for 4.5 s, so three cost 13.5 s and not 5, unless the turn's clock also ends the turn. And in an overload three cheats' streams take a quarter of the room.
