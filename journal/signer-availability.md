# One rule for going on without a signer

**Status: designed, and not built.** It would replace [benching](benching.md).

## The problem

Quay's state holds accusations, suspensions, returns, doublings, recalls and shortenings. A missed heartbeat counts as much as a spoilt plan, and strikes never decay while they keep coming.
An independent test stalled one operator for 3 seconds a day, and on the eighth day it was suspended for 505 blocks. The documented rolling restart suspended 7 operators of 8.

Backoff can't simply go. In benching's table, suspensions that never grow let ten cheats stop all deposits at 2-second blocks.

## Options

| rule | a daily blip costs | ten cheats that spoil in turn | verdict |
| --- | --- | --- | --- |
| Today's | Days | p99 of 14 blocks | The problem |
| Leave out only who fails heartbeats | One block | Nothing is swept | Cheats answer heartbeats |
| Today's, with decay and no strike for a heartbeat | One block | About the same | Six mechanisms stay in the rules, where every change takes a halt |
| **Each sequencer publishes a list, by its own judgement** | One block | To be measured | Chosen |

## The design

Quay keeps one row for each sequencer: the members that it now **lists** as unavailable. A request replaces the row. The one rule is:

> A plan leaves out a member that its coordinator lists, or that more sequencers list than can cheat. A plan for deposits that have missed a block leaves out, as far as it can, a member that any sequencer lists.

The lists of sequencers that over three others list are ignored, so a dead sequencer's list does no harm. The second sentence is today's rule, and stays off with the veto on.
Assigning batches and choosing sealers use the same test.

Everything else is one sequencer's memory, and no part of the rules. It lists a member:

- **while** that member misses heartbeats, is behind, or has said that it is stopping. One good heartbeat ends that, and nothing is remembered. A node that gets SIGTERM says so, and finishes its open sessions first.
- **after** that member spoils one of its plans. The first time lasts until the next Keelchain block. Each further strike lasts four times as long, up to 256 blocks. Plans that fail together are one strike, and each 72 blocks with none take one away.

It drops the second kind whenever deposits or withdrawals wait that nobody could sign for otherwise. That replaces recalls and shortenings.

## What cheats gain

Nothing that we can find. A cheating coordinator leaves whom it likes out of its own plans, as today. It no longer adds to an honest member's strikes, since no other sequencer reads its reasons.
A lot that lacks an operator has nine substitutes, and that operator can redeem it. A spoiler gets one cheap strike more than today at each coordinator, but the later ones grow twice as fast.

A restarted sequencer forgets its strikes, and starts from its own row. The simulation must run the same listing code as the node, so that code does no I/O.

## What its tests must show

Benching's table again, with no row worse. `blips` and `rolling` leave nobody out for over a block after it wakes. `bad-week` passes ten times in a row.
