# K36: Hundreds of addresses can keep large blocks from a node's followers that are not members, and several sequencers can grow it past 256 MiB

Component: node runtime
Status: open
Tests: `a_follower_gets_room_for_a_block_however_many_addresses_share_the_budget` (expected to fail), `an_operator_gets_room_for_a_block_however_many_addresses_share_the_budget`, `a_member_keeps_its_room_from_strangers_only_while_members_hold_a_quarter_at_most`

It is fixed for the connections on which members sign and seal, and on which operators follow Quay.

## How it showed

The first reviews listed it, from the project's own documents and journal.
In the test, 512 addresses held 256 KiB each, and an operator that had proved itself got no room for 1 MiB. The growth is reasoned.

## Cause

Room was taken only from a far greedier party, and hundreds of addresses can hold all of it with none of them greedy.

## Fix

While members together hold at most a quarter of the budget, any stranger gives way to a member, and no member to a stranger. Past that, greed decides as before.

## Cost

Cheating members can sit on 32 MiB, which leaves 96 for everyone else. By holding more they suspend the rule, but are then greedier than a member that holds little.

## What remains

An operator follows on [the members' channel](../members-channel.md), so the fix covers its blocks too. A relay, a lender or a watcher has no member's key to show, and is one address among the hundreds.

The console has a limiter of its own, on a port that is for its owner. Sequencers' links have queues of their own. A filled link needs a proxy.

## Review

An independent tester read the change, and ran nothing against it. Nothing was found beyond the costs above.

## Where it stands

A fix for followers that aren't members, or for the growth, was not reached.
