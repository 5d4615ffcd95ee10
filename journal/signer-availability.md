# One rule for going on without a signer

It replaced [benching](benching.md) in rules 5.

## The problem

Quay's state held accusations, suspensions, returns, doublings, recalls and shortenings. A missed heartbeat counted as much as a spoilt plan, and strikes never decayed while they kept coming.
An independent test stalled one operator for 3 seconds a day, and on the eighth day it was suspended for 505 blocks. The documented rolling restart suspended 7 operators of 8.

Backoff can't simply go. In benching's table, suspensions that never grow let ten cheats stop all deposits at 2-second blocks.

## Options

| rule | a daily blip costs | ten cheats that spoil in turn | verdict |
| --- | --- | --- | --- |
| Benching | Days | p99 of 14 blocks | The problem |
| Leave out only who fails heartbeats | One block | Nothing is swept | Cheats answer heartbeats |
| Benching, with decay and no strike for a heartbeat | One block | About the same | Six mechanisms stay in the rules, where every change takes a halt |
| **Each sequencer publishes a list, by its own judgement** | One plan | p99 of 5 blocks | Chosen |

Only the first and last rows were measured.

## The rule

It is in `quay-state`'s `members/availability.rs`. Quay keeps one row for each sequencer, and a request replaces the row. The row says whom that sequencer **lists**, as silent, stopping or a spoiler, and whom it has **struck** lately.

> A plan leaves out a member that its coordinator lists, or that more sequencers list than can cheat. A plan for deposits that have missed a block leaves out, as far as it can, a member that any sequencer lists and, while anyone is listed as a spoiler, a member that any has struck.

The second sentence is off with the veto on. A row expires two Keelchain blocks after it was last sent, and goes when its seat is replaced.
A plan that is being signed ends only when its own coordinator lists one of its signers as silent or a spoiler, or when four list the coordinator as silent.

Quay also notes the first block at which four sequencers found a member silent or stopping, until that member reports its presence. A replacement of a sequencer doesn't count on such a key, and [retiring a seat](retiring-a-seat.md) goes by that date.

## The judgement

Everything else is one sequencer's memory (`cosigner`'s `attendance/lister.rs`), which does no I/O. The node, the simulation and the table below all run it. It lists a member:

- **while** that member misses heartbeats or says that it is stopping. One good heartbeat ends that, and nothing is remembered. The first sequencer to notice a change alerts the others, so all agree within a second.
- **after** that member spoils one of its plans: until the next Keelchain block, and on further strikes for 4, 16 and 64 blocks. Plans that fail together are one strike, and each 72 blocks after a listing has ended take one away.

An operator that fails a migration while Quay awaits an attestation gets no further strike ([MX3](bugs/MX3-strikes-for-awaiting-an-attestation.md)).
If its list leaves it no plan at all, its spoilers' listings end with the block, and their strikes stay. While a deposit to an old address waits, they last an eighth of a deposit's timeout at most.
A restarted sequencer goes on listing the silent of its own row, and forgets its strikes.

A node that gets SIGTERM answers heartbeats with `Stopping`. It goes on signing until four sequencers list it and no plan awaits it, for 7 seconds at most. It gives up on the listing once no block has come for 2. At first the listing had 2 seconds in all, which [a starved Quay missed](runs/chance-failures.md).

## What cheats gain

A cheating coordinator leaves whom it likes out of its own plans, and any cheating sequencer out of late ones, both as before. It no longer adds to an honest member's strikes, since no other sequencer reads its reasons.
A lot that lacks an operator has nine substitutes, and that operator can redeem it.

## Measuring it

`cargo run --release -p cosigner --example spoilers` is benching's experiment, with the real listing code. It has one more tactic, which the attack on paper found. A **sparing** cheat spoils a plan only where it has no strike, so no listing of it lasts over a block.

Each cell is the wait's p50 and p99 in blocks, and the plans spoilt. With 2-second blocks and a plan for each deposit, as in benching's table:

| cheats | how | benching | lists |
| ---: | --- | --- | --- |
| 1, 10 or 39 | silent together | 1, 1, 72 | 1, 1, 72 |
| 10 | bad shares in turn | 1, 3, 1,080 | 1, 2, 804 |
| 39 | bad shares in turn | 1, 18, 8,736 | 1, 6, 4,032 |
| 10 | silent in turn | 1, 14, 2,088 | 1, 5, 924 |
| 39 | silent in turn | 3, 36, 10,428, and **768 refunded** | 2, 22, 4,092 |
| 10 | silent, rationed | 1, 2, 324 | 1, 2, 180 |
| 39 | silent, rationed | 1, 14, 2,888 | 1, 5, 914 |
| 10 | silent, sparing | | 1, 5, 804 |
| 39 | silent, sparing | | 1, 22, 3,996 |

Nothing is refunded any more. With 10-minute blocks every wait is 1.

We also ran both rules with each block's deposits in one plan, which benching's table lacks. The p99 is again no worse in any row: 23 for 39 silent cheats, where benching had 36 and refunded 624.
But the p50 is 2 and was 1 in two rows, ten silent cheats and 39 with bad shares, and most rows spoil more plans. The lead changes every 100 ms there, so a cheat meets a coordinator that hasn't struck it, and the deposit misses one block.

The example had rotted: its genesis gave Quay no stake outputs, so it planned nothing and printed zeros. Mended, the old rule gave benching's table again to the digit.

| longest listing | plans spoilt by cheats that are silent together | by ten with bad shares |
| --- | ---: | ---: |
| 32 blocks, and no rule for old addresses | 108 | 1,200 |
| **64** | 72 | 804 |
| 256 | 60 | 672 |

The waits were the same in all three. We took the shortest that leaves no figure worse, since a machine that was broken and is mended serves it too.

### On real processes

One run each, on a machine that was overloaded by other work. `left_out_blocks_max` counts the Keelchain blocks in a row that found a sound member in any sequencer's list.

| scenario | with benching | `left_out_blocks_max` | strikes | longest deposit, in blocks |
| --- | --- | ---: | ---: | ---: |
| `blips`: 11 stalls of 3 s, a day apart | 505 blocks on the eighth day | 0 | 11 | 9 |
| `rolling`: 8 operators and 12 sequencers restart in turn | 7 of 8 operators suspended | 0 | 0 | 7 |

That run of `rolling` failed its audit for another reason: [its drain was shorter than a claim](changed-tests.md#lists-and-resting). With that mended, and with 22-second blocks in place of 90, it passed on a Quay that [rests](resting.md): `left_out_blocks_max` was 1, with no strike.

`bad-week` passed once on 8 cores, and once on slow disks. Deposits' p99 was 8 and 9 blocks, and the longest withdrawal 3, against limits of 12. Its faults repeat, so strikes add up: a sound member stayed out of some plans for up to 22 blocks.

## What attacks on paper found

An independent review stalled deposits under the first draft, in three ways.

| first draft | attack |
| --- | --- |
| Strikes were dropped whenever a deposit needed a struck member | Cheats keep a least deposit waiting at an old address, and no strike ever lasts. |
| Rows never expired, but those of listed sequencers were ignored | An honest sequencer lists everyone and dies. Its row and three cheats' then leave all the others out. |
| Late plans avoided only the listed | Each cheat spoils each coordinator once in 72 blocks, for free. Eleven would fill every 2-second block. |

Going through the mended draft against the code found more.

| second draft | flaw | what was built |
| --- | --- | --- |
| Late plans avoided anyone struck in the last 72 blocks | One blip a day kept an honest operator out of late plans for half of its life. | Strikes count only while someone is listed as a spoiler. |
| A missed heartbeat was never a strike | A cheat goes quiet during each plan, and answers again at once. | It is a strike if it ends one of the lister's plans. |
| Four lists ended every plan in progress | A cheat misses the heartbeats of four sequencers that have no plan, and nobody strikes it. It also made a planned stop end plans. | Only a plan's coordinator ends it. |
| Late plans fell back on all operators if none was clear | One cheating sequencer doubts all 40, and the sparing tactic works again. | The fallback still avoids those that the coordinator, or four sequencers, doubt. |
| An exiting operator helped only if nobody listed it | An accusation ended when the member returned, but a cheat's list need never end. | It goes by the coordinator's list. |
| A first strike ended with the block | A member that had died was let back before heartbeats had found it dead, and earned a second strike. | A spoiler stays listed until it has answered a heartbeat. |
| A replacement counted a key as live only by a fresh row of its own | All twelve would have to send a request in every block, for ever. | Quay's note that a member was away outlasts the lists. |
| A spoiler could not coordinate, or count towards an old seal | A lossy network lists all honest sequencers, and only cheats coordinate. Benching had two rules for that. | Only silence or stopping counts there. A cheat could always keep its turn by spoiling nothing. |
| An old address got one plan that ignored the lists | Quay would have to tell that plan from others, or end it at once. | The sequencer shortens its own listings. |
