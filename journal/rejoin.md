# Coming back with a disk that can't be trusted

## The problem

A BFT engine is safe because each node saves a vote before it sends it, and never contradicts its
log. Restore that log from last night's backup, or wipe it, and an honest node becomes a cheat
without knowing. The plainest case: a leader proposes, loses its disk, comes back while the view is
still open, and proposes something else. An early trial of the engine did exactly that, and
`the_same_leader_is_caught_equivocating_if_the_rejoin_rule_is_blinded` still reproduces it.

Three requirements pull against each other:

1. A returning node never signs two conflicting votes.
2. A node can't tell an old disk from a current one, so whatever it does, it does on every start.
3. A network that needs the returning node must still come back: after 4 of 12 were down, or after
   all 12 were killed at once.

## Options

| rule | safe | all 12 restart | 4 down, one returns |
| --- | --- | --- | --- |
| Trust the log (the engine's own behaviour) | no | yes | yes |
| Stay silent until a fresh nonce of ours is confirmed | yes | never comes up | never resumes |
| Stay silent unless no peer knows anything newer than our log | not with a slightly old disk | only if 9 logs are exactly level | no: the first to die is always behind |
| Ask peers for our own last votes, and don't contradict those | only if an honest peer heard each one, and kept it | yes | yes |
| **Bound the views we can have voted in, and only ever skip those** | yes, but for one vote (below) | yes | yes |

The second is what the trial used. The third was the starting design. It fails the ordinary case: when
4 nodes die one after another, the first is many views behind through no fault of its disk, and the
network can't make the fresh block that it would be waiting for. The fourth needs every node to save
every peer's votes, and shows nothing when a peer says that it heard none. Only the first and the
last were built; the others were ruled out by these arguments.

## The rule

On every start a sequencer sends a random nonce to its peers and waits for a quorum less one of them
(8 of 11) to answer with their newest certificates. It answers them too, straight from its log and
before its engine runs, or 12 nodes that start together would wait for each other. The furthest view
that the certificates lead into is the **frontier**, *F*. A liar can't raise it, since it can't forge a
certificate, and it can't lower it, since the furthest counts.

Then, until the doubt ends, the node signs no vote *for* a block. It may vote to *skip* a view after
*F*. The doubt ends at whichever comes first:

- a block is confirmed in a view after *F*. In a running network that is the next block.
- the turn of *F* and the one after it are over. This is how a restart of all 12 comes up: they all
  skip two turns, which takes a few messages, as each leader declines at once.

The check is inside the signature scheme (`consensus/src/scheme.rs`), so no path to the key avoids it.
Filtering votes on their way out was the first idea, and is wrong: the engine counts its own vote
toward certificates, which would carry the signature out anyway.

## Why that is enough

Say the forgotten run voted in view *w*. It had entered *w* with a certificate of some view *u*, signed
by at least 8 others. At most 3 of those cheat and at most 1 more has lost its disk, which leaves 4.
Only 3 peers go unheard, so one of the 4 answered. It voted in *u*, and saved how it got there, so
*u* ≤ *F*.

- A certificate of *u* leads to *u* + 1 or, if it is a skip, to the first view of the next turn. So *w* is
  no later than the first view of the turn after *F*'s. A forgotten skip there forbids finalizing for the
  rest of that turn, hence two whole turns.
- If a block is confirmed after *F* in *F*'s own turn, that turn was not skipped at or before *F*, so
  *w* ≤ *F* + 1. If it is confirmed in a later turn, it is at or after *w* anyway.
- A skip conflicts only with a vote to finalize. To finalize in a view, the forgotten run needed that
  view's notarization, and by the same count one of its signers answered. So it finalized nothing
  after *F*, and skipping after *F* is safe.

This argument has the engine never voting ahead of its current view. [Pipelined views](pipelined-views.md)
widen each bound by the lookahead. With 4 sequencers the same count allows one cheat, or one lost disk, but not both.

## The one vote that is left open

A network stuck in *F* itself may need this node's vote to skip *F*. The forgotten run could have seen a
notarization of *F* that none of the 8 holds, and voted to finalize. Nobody can know: the world in
which it did and the world in which it didn't give the same answers, and in the second a node that
refuses leaves Quay halted for ever. So here the node falls back on its log:

- If its log had reached the view that the newest certificate ended, as after a common power cut, it
  goes by the log at once.
- If its log is further behind, it waits 2 to 3 s first. If the level nodes are a quorum, they have moved
  on by then, unless their timeouts have [backed off](pacing.md), and it never signs.

For a conflict, all of this must hold together: the disk was rolled back or wiped; the node died between
finalizing and any of 8 peers saving the notarization, which it broadcast *before* it finalized; and
either the network can't move without it or the rollback was by less than two views. Even then nothing forks. Two quorums of 9 share 6
signers, and 3 cheats and 2 forgetful nodes are only 5. The cost would be a piece of evidence against
an honest node.

The same goes for the view before *F*, if it was a notarization that led out of it: [its block may be gone](bugs/Q2-private-notarization.md).

## More lost disks than the count allows

The count needs cheats and forgetful nodes together to be fewer than two quorums share: at most 5 of 12, 2 of 7, and 1 of 4. Beyond that only a node that
still holds the newest block can help, so [every start asks for it](bugs/PF4-old-backups.md). A sequencer has since learnt to [recognise most old disks](original-folders.md), and then waits for more peers.

## Catching up

A vote for a block needs the state before it, so a node that is behind can't cast one. `/health` and
the API stay at 503 until the node has executed a block confirmed after *F*, which is newer than anything
confirmed before it started.

Up to 512 blocks behind, it fetches blocks. Further behind, or after 3 s without gaining one, it copies a
peer's state over the sequencers' own links, checks it against a certified header, and tells the engine
to start from there. This runs all the time, not only at start, because a pause or a partition can leave
a node just as far behind. A peer that stalls, drips or lies costs one attempt, and the next is asked.

## Evidence

`cargo test --release -p harness --test simulated` runs the production sequencer in the seeded
simulator, and records every vote as it leaves a node, delivered or not.

- `a_wiped_leader_does_not_contradict_its_own_proposal` and its blinded twin differ only in whether the
  network strips the certificates from the answers. The recorder names the leader in the second.
- `all_twelve_killed_at_once_come_back_with_every_block` and
  `three_down_goes_on_and_four_down_halts_until_any_one_returns` are the two cases that the stricter
  rules fail.
- The `storm` tests draw kills, cuts and old or empty disks for two nodes, while three others equivocate.

With the guard taken out of the code by hand, the wiped-leader test failed and no other did, storms
included. A node has to come back inside the very view that it died in, and random faults rarely manage
that: a plain kill-and-wipe test says almost nothing about this rule.
