# Pipelined views, and the rejoin rule

**Status: designed, and not built.** It lands after [request streams](request-streams.md), since alone it made refusals no rarer. The figures are from an independent review's prototype, which left the rejoin rule unchanged.

## The problem

A leader proposes only once its last block is notarized, so blocks come every round trip: 287 ms with a far quorum. With the engine's optimistic views at `k` = 8, they came every 56 ms, and the median confirmation fell from 809–1,487 ms to 643–788.

But [the rejoin rule](rejoin.md) rests on a node never voting ahead of its current view.

## What a forgotten run can have signed

With a lookahead of `k`, a node in view `c` may vote to notarize up to view `c + k`, within the same turn. It votes to finalize a view only with that view's notarization, and to skip only its current view.

As before, the frontier `F` is the furthest view that the certificates of eight peers lead into, and every certificate that the forgotten run held has an honest signer among those eight.
That signer was at most `k` views behind its vote, and in the same turn. So:

| the forgotten run | today | with lookahead `k` |
| --- | --- | --- |
| held certificates up to | `F` | `F + k`, in `F`'s turn |
| voted to finalize up to | `F` | `F + k` |
| was in a view up to | `F + 1`, or the next turn's first view `S` | `F + k + 1`, or `S` |
| voted to notarize up to | the same | `F + 2k + 1`, or `S + k` |

## The new rule

- The doubt still ends after `F`'s turn and the next, at the latest.
- A block that is confirmed in `F`'s turn, beyond `F + k`, shows that no forgotten skip led to `S`. The doubt then ends after view `F + 2k + 1`.
- One that is confirmed in the next turn ends it after `S + k`, and after that block's own view.
- The node may skip any view beyond `F + k`. It falls back on its log, after the same wait as today, from there down to the highest of: `k` below the notarization that led to `F`, that turn's first view, and the view after the newest finalization.
- Its folder counts as intact again only once a block is confirmed at or after the last doubted view.

So the open views go from two to `2k + 2`. The vote that is open in each is a skip in a view at or below a forgotten vote to finalize. It forks nothing, by the same count. Two quorums share six signers, and three cheats and two forgetful nodes are five.

A restarted node stays silent for `2k` more views, which is 0.9 s. A node in doubt reports that something waits, or an idle Quay would take a minute to pass those views. Handoffs between turns stay unpipelined. `k` must be a constant of the links' version, since the bound needs the largest that any honest peer uses.

## What its tests must show

A model of the rule, checked exhaustively for four nodes and `k` up to 2, which fails when any bound is lowered by one. It must check liveness too, against cheats that answer with certificates that nobody else has. Then the storms of lost and old disks at each depth, with a wiped leader that comes back inside its own lookahead.

## Pipelining the node

The engine verifies one block at a time. So executing block `n + 1` while block `n` is hashed is our own speculation, allowed only for the turn's leader, and one block a view. Requests stay shared bytes, hashed once. Submissions stream, and each batch is answered with one multiproof.
The ledger alone ran 196,000 transfers a second that way on 8 cores. To leave a quarter of them idle, all else must fall from 19 µs a transfer to about 8.

## What an attack on paper found

An independent review redid the table from the engine's source, and confirmed it. But **the first draft let three cheats and one ordinary restart halt Quay for good**, since we had bounded the doubt only from above.
A cheating leader gathers notarizations up to `c + k` in private, and goes silent. Eight honest nodes vote to skip `c`. The ninth restarts, is shown the last notarization, and may no longer skip `c`. A model of safety alone would have passed that draft.
The draft also counted a wiped node as intact while it still had forgotten votes ahead. The rule above has both mends, which nobody has attacked yet.

Three things in today's code also assume no lookahead:

- A leader stops at 4 MiB of unconfirmed blocks, which followers' runs need. Far apart, that caps Quay near 73,000 transfers a second.
- A node holds 4 blocks for each peer, and needs `2k + 2`.
- The proposer learns the time from a block's parent, as if a quorum had voted for it.
