# Q4: A relay gets no snapshot while a few of the nodes that it lists are down

Component: sequencer and consensus
Status: fixed
Tests: `a_relay_gets_a_snapshot_from_healthy_sequencers_while_operators_are_down`, `a_relay_gets_a_snapshot_from_one_honest_node_of_two`

## How it showed

In an independent review, a relay that was behind all kept blocks stayed there, with healthy sequencers in its list.

## Cause

A follower turned to a snapshot only once nearly every listed node had said that the blocks were pruned. Nodes that are down say nothing.

## Fix

One node's word is enough, if newer blocks are proven to exist and no node has sent them for the client's whole timeout. A liar gains nothing while any node serves them.
Operators still need most sequencers to agree, since a snapshot costs them their own check of the facts.

## Cost

With that many nodes down, the snapshot begins 30 s late.

## Review

An independent review read the fix. A liar can send a relay or lender to a snapshot only while no node sends blocks for 30 s, and that state is checked like any other. It found nothing.
