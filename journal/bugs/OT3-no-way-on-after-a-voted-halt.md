# OT3: After a halt by the vote, no node gave its state

Component: operating and upgrading
Status: fixed
Tests: `each_node_converts_its_own_folder_and_the_bridge_goes_on_whole_from_rules_3`, `a_stopped_nodes_folder_gives_the_state_for_a_refounding`

## How it showed

An independent test of the operators' tools followed the documented vote. Every node then answered 503, so neither an upgrade nor a refounding could get the last state.

## Cause

Unknown rules make a node unready, and the rest is [OT1](OT1-no-last-state-after-a-restart.md). The only test of the vote used one program for both releases, so it never converted anything.

## Fix

OT1's fix mends this release's nodes, and its test is the one that was seen to fail. Those of b1c5baa3 can't be changed, but they write their state to the checkpoint as they halt, so `ferryd upgrade` reads it there.
[The passage to rules 4](../rules-4.md) has the design and its cost.

Both tests above also fail with the earlier programs. The first case passes on real processes, from a copy that votes for rules 5, since rules 4 are now in force.

Rerun on the programs of `f72f98c4`, from that copy: after the halt, `ferry ceremony state` got the last block from the members, and from a relay. A second reader found that the copy changes only the set-up.
