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

> A plan leaves out a member that its coordinator lists, or that more sequencers list than can cheat. A plan for deposits that have missed a block leaves out, as far as it can, a member that any sequencer lists or has struck in the last 72 blocks.

A row that isn't empty expires after two Keelchain blocks unless it is renewed, and goes when its seat is replaced. The second sentence is today's rule, and stays off with the veto on.
Assigning batches passes over only a member that four sequencers list. A replacement of a sequencer counts a key as live only by a fresh row or request of its own, and never because nobody lists it.

Everything else is one sequencer's memory, and no part of the rules. It lists a member:

- **while** that member misses heartbeats, is behind, or has said that it is stopping. One good heartbeat ends that, and nothing is remembered. A node that gets SIGTERM says so, and finishes its open sessions first.
- **after** that member spoils one of its plans. The first time lasts until the next Keelchain block. Each further strike lasts four times as long, up to 256 blocks. Plans that fail together are one strike, and each 72 blocks after a listing has ended take one away.

If its list leaves it no plan at all, it lists only who is unreachable, but keeps the strikes. A deposit to an old address that needs a listed member gets one plan that ignores the lists, once in 36 blocks.

## What cheats gain

A cheating coordinator leaves whom it likes out of its own plans, as today. It no longer adds to an honest member's strikes, since no other sequencer reads its reasons.
A lot that lacks an operator has nine substitutes, and that operator can redeem it. A spoiler gets one cheap strike more than today at each coordinator, but the later ones grow twice as fast.

A restarted sequencer forgets its strikes, and starts from its own row. The simulation must run the same listing code as the node, so that code does no I/O.

## What its tests must show

Benching's table again, with no row worse. `blips` and `rolling` leave nobody out for over a block after it wakes. `bad-week` passes ten times in a row.

## What an attack on paper found

An independent review stalled deposits under the first draft, in three ways. The design above has its mends, which nobody has attacked yet.

| first draft | attack |
| --- | --- |
| Strikes were dropped whenever a deposit needed a struck member | Cheats keep a least deposit waiting at an old address, and no strike ever lasts. Today's code names this attack. |
| Rows never expired, but those of listed sequencers were ignored | An honest sequencer lists everyone and dies. Its row and three cheats' then leave all the others out. |
| Late plans avoided only the listed | Each cheat spoils each coordinator once in 72 blocks, for free. Eleven would fill every 2-second block. Add that tactic to the table. |
