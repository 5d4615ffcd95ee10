# Pipelined views, and the rejoin rule

## The problem

A leader proposes only once its last block is notarized, so blocks come every round trip: 287 ms with a far quorum. In an independent review's prototype, with the engine's optimistic views at `k` = 8, they came every 56 ms, and the median confirmation fell from 809–1,487 ms to 643–788. Without [request streams](request-streams.md), that made refusals no rarer.

But [the rejoin rule](rejoin.md) rests on a node never voting ahead of its current view.

## What a forgotten run can have signed

With a lookahead of `k`, a node in view `c` may vote to notarize up to view `c + k`, within the same turn. It votes to finalize a view only with that view's notarization, and to skip only its current view.

As before, the frontier `F` is the furthest view that the certificates of eight peers lead into, and every certificate that the forgotten run held has an honest signer among those eight.
That signer was at most `k` views behind its vote, and in the same turn. So:

| the forgotten run | with no lookahead | with lookahead `k` |
| --- | --- | --- |
| held certificates up to | `F` | `F + k`, in `F`'s turn |
| voted to finalize up to | `F` | `F + k` |
| was in a view up to | `F + 1`, or the next turn's first view `S` | `F + k + 1`, or `S` |
| voted to notarize up to | the same | `F + 2k + 1`, or `S + k` |

## The new rule

- The doubt still ends after `F`'s turn and the next, at the latest.
- A block that is confirmed in `F`'s turn, beyond `F + k`, shows that no forgotten skip led to `S`. The doubt then ends after view `F + 2k + 1`.
- One that is confirmed in the next turn ends it after `S + k`, and after that block's own view.
- The node may skip any view beyond `F + k`. It falls back on its log, after the same wait as before, from there down to the highest of: `k` below the notarization that led to `F`, that turn's first view, and the view after the newest finalization.
- Its folder counts as intact again only once a block is confirmed at or after the last doubted view.

So the open views go from two to `2k + 2`. The vote that is open in each is a skip in a view at or below a forgotten vote to finalize. It forks nothing, by the same count. Two quorums share six signers, and three cheats and two forgetful nodes are five.

A restarted node stays silent for `2k` more views. So it asks for blocks, and the leader then makes them without waiting for work (`rejoin/haste.rs`). An idle Quay would otherwise take a minute to pass those views. A busy one [still lets requests gather](bugs/JR3-haste-under-load.md).
Handoffs between turns stay unpipelined. `k` is a constant of the links' version, since the bound needs the largest that any honest peer uses.

## How deep, and when

**`k` is 4.** Five blocks in flight cover a round trip of 250 ms at one a slot. Eight would gain only on longer trips, and nearly doubles both the open views and a restarted node's silence.

**A leader runs ahead only if its quorum is far away, or its last block was crowded.** Close together, votes are slow only for want of CPU. Waiting for them then makes blocks larger and fewer, which is the cure, and a pipeline would only queue five of them. Voters always allow it.

Three runs each, in turn, on a quiet 32-core machine that ran all three loads at once. Seed 9601, with request streams in both builds:

| | no lookahead | pipelined | pipelined, always ahead |
| --- | --- | --- | --- |
| `lost-region` on 16 cores: refused | 30,324, 0, 0 | 0, 0, 0 | |
| its median confirmation, s | 3.1, 1.4, 1.8 | 1.6, 1.5, 0.9 | |
| its p99, s | 9.8, 3.2, 4.6 | 5.7, 4.4, 2.1 | |
| its longest stall, s | 1.6, 1.1, 1.5 | **3.1**, 1.0, 0.9 | |
| 25 blocks of the peak, starved on 8 cores: ms a crossing | 15.8 to 18.5 (six runs) | 16.7, 17.1, 15.5 | 16.5, 17.1, 15.6 |
| its median confirmation, s | 1.7 to 2.3 | 2.5, 3.8, 2.0 | 2.4, 3.5, 1.9 |

The gain far apart is real in the medians, but the ranges overlap, and one stall in three missed 1.5 s. We had guessed that always running ahead would hurt the starved peak, and it made no difference. A starved peak's blocks are probably all crowded, so both builds ran ahead.
The wait for votes therefore rests on reasoning alone, for small blocks on a starved machine. The 3.8 and 3.5 come from a run whose host took 40 s of CPU away.

## The model

`rejoin/model.rs` lets four sequencers cast every vote that the engine could, and receive each certificate as late as they like. It checks the real `Doubt` against every reachable world, for turns of 1 to 7 views and `k` up to 2. It shows that:

- no vote that the rule allows contradicts a forgotten one;
- each of the three kinds of conflict appears once the bounds fall by one view, or once the rule assumes no lookahead;
- a notarization that only a cheat holds halts Quay if the rule assumes too small a lookahead, and not otherwise.

It has no blocks, so it says nothing of forks within a view, which are the engine's to prevent. It has one lost disk and no second one, and no cheat beside it, as four sequencers allow. It leaves out the fallback on the log, handovers and time.
The simulated tests cover those on the real engine with twelve sequencers, and `simulated::frontier` halts Quay on a private notarization at each depth from 1 to `k + 1`. `scripts/bugs` plants the halt.

## What an attack on paper found

An independent review redid the table from the engine's source, and confirmed it. But **the first draft let three cheats and one ordinary restart halt Quay for good**, since we had bounded the doubt only from above.
A cheating leader gathers notarizations up to `c + k` in private, and goes silent. Eight honest nodes vote to skip `c`. The ninth restarts, is shown the last notarization, and may no longer skip `c`. A model of safety alone would have passed that draft.
The draft also counted a wiped node as intact while it still had forgotten votes ahead. The rule above has both mends.

Other code also assumed no lookahead:

| assumed | now |
| --- | --- |
| A node held 4 blocks for each peer, and a link's burst was 8. | Both are `2k + 2`. |
| The proposer learned the time from a block's parent, as if a quorum had voted for it. | Only from a notarized parent, and otherwise from its confirmed head. |
| The pacer kept each voter's last endorsement, and took a leader with none in the current view for lost. | It keeps the furthest in the turn. |
| A leader stops at 4 MiB of unconfirmed blocks, which followers' runs need. | Unchanged. Far apart, that caps Quay near 73,000 transfers a second (derived). |
