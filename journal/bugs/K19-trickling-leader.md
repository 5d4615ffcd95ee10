# K19: A leader that takes only a trickle of requests keeps its whole turn

Component: sequencer and consensus
Status: fixed
Tests: `padding_does_not_excuse_a_trickle`, `a_leader_that_takes_one_of_each_hundred_requests_loses_its_turn`, `so_do_three_that_take_a_trickle_and_pad_their_blocks`

## How it showed

The first reviews listed it, from the project's own documents and journal.
Voters accepted a block that took one of a hundred overdue requests. By reasoning, three such turns in a row delay a request for 90 seconds.

## Cause

A turn ended early only if the oldest request of a queue was passed over.

## Fix

Voters [end a turn in which a queue's wait has grown](../turn-watch.md) by a second and a round trip, whatever its blocks hold. In the simulator, three such leaders in a row delay a transfer by under 5 s.
The rest of this file is about the rule that this replaced.

## The first fix

In part. A block that had room may leave out no overdue request. It had room if it has under 256 requests, which the slowest leader takes, under half of a block's bytes, and no budget spent.
For a member's duties it must have under 64, which is all that a leader takes of one member. A block with no room is judged as before, so a leader that works through a backlog is too.

## Cost

An honest leader that lacks a request which voters have held for 5 s loses the rest of its turn, even if that request is not the oldest of its queue.

## What it left

A leader can fill its blocks with its own transfers, or with other cheats' free duties ([K38](K38-free-duties.md)), and take only the oldest request of each queue.

## What was tried

These were argued through, and not built.

- **Demand each queue's share of a full block.** An honest leader on a starved machine takes 256 requests from up to 76 queues, and 128 of those may be bridge work. So the share that it can promise is one or two.
- **Count only requests that the voter holds, or that are overdue.** The cheat forwards its padding first, and lets it wait.

A padded block is just what an honest, slow leader makes under a flood from the same cheats.

## Review

An independent review, which ran nothing, agreed that one padded block looks like an honest one, but found a fix that needn't tell them apart.
Let each sequencer sign a short list of its oldest requests, and require a block to hold the lists of a quorum. At 28 requests a list, even a starved leader's 256 are enough, and at least six of the nine lists are honest (derived).
A cheat could then slow others only as a flood does under an honest leader. It is a medium to large change, to what makes a block valid.

An independent tester flooded four honest sequencers on real processes, with turns of 30 s: with no fault, with the next leader cut off, with stalls of 6 s, and with a tenth of the peers' packets lost. In 500,000 transfers no block was refused for passing one over.
Two were refused once leaders were cut off from one peer, as the rule intends. Cheating leaders and links with long delays were not played.
