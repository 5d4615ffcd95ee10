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
- The node may skip any view beyond `F + k`. For the views from `F` to `F + k` it falls back on its log, after the same wait as it does for `F` today.

So the one open vote becomes `k + 1`: a skip in a view at or below a forgotten vote to finalize. It forks nothing, by the same count. Two quorums share six signers, and three cheats and two forgetful nodes are five.

A restarted node stays silent for `2k` more views, which is 0.9 s. Handoffs between turns stay unpipelined. `k` must be a constant of the links' version, since the bound needs the largest that any honest peer uses.

## What its tests must show

A model of the rule, checked exhaustively for four nodes and `k` up to 2, which fails when any bound is lowered by one. Then the storms of lost and old disks at each depth, with a wiped leader that comes back inside its own lookahead.

## Pipelining the node

Block `n + 1` is executed as its proposal arrives, while block `n` is hashed. Requests stay shared bytes, hashed once. Submissions stream, and each batch is answered with one multiproof.
The ledger alone ran 196,000 transfers a second that way on 8 cores. To leave a quarter of them idle, all else must fall from 19 µs a transfer to about 8.
