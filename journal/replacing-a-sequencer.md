# Replacing a sequencer

## The problem

The committee was fixed at genesis in three places: the engine had one epoch, every client checked certificates against
the founders, and the seal's twelve keys are in the script of every ticket, baton, harbour output and Escape gate. A lost
key was lost for good, and the fourth one would have stopped the bridge. [docs/operating/membership.md](../docs/operating/membership.md#sequencers)
says how it is done now. This says why.

## Who decides

| option | why not, or why |
| --- | --- |
| The one that leaves signs over its seat | Useless for the case that matters, a lost key. |
| A quorum of sequencers, and the operators too | It looks safer, as the seal guards the vault. But nine sequencers can already seal anything and certify any header, so consent stops no theft, and the veto doesn't depend on who the sequencers are. It would also make Quay unmendable just when the operators are gone and users need it for their Escapes. |
| **A quorum of sequencers, as requests on Quay** | Chosen. The votes are public, need no admin port, and every operator executes them, so a header that names a successor without them stops each follower as an invalid block. |

One seat changes at a time and the number of seats never does. So a `SequencerIndex` stays a name for good, quorums
stay the same size, and a candidate signs with both of its keys so that no seat goes to a typing mistake.

## Where an epoch ends

The engine changes its committee between epochs. It wants to be told each epoch's last height, builds nothing on that
block, and proposes it again until it is confirmed.

| option | |
| --- | --- |
| Epochs of a fixed length, as the engine's own helper has them | Every boundary restarts the voter, for ever, to serve an event that may come once a year. A replacement also waits for the next one. |
| A notice of N blocks after the deciding vote | This was the first plan. It is meant to let every node confirm the vote before the end comes, but blocks can be notarized without being confirmed for any length of time. The chain can then reach its end with nobody knowing, and stick there. |
| **The block with the deciding vote is the last, and says so in its header** | Chosen. Ordinary blocks pay one byte. |

Two forks can now end at different heights, so the engine gets two answers (`consensus/src/epochs.rs` and `closing.rs`).
Its store of blocks, which throws things away, hears only of confirmed ends. Its voter is told whether the current view's
parent is a last block, and uses that only to propose it again. A child of a last block is refused by looking at that block.
At first the voter was given a guess from the blocks that it had handled, with which [cheats could halt Quay](reviews-of-the-cures.md#turns-and-handovers).

## Old and empty disks

A node that enters an epoch can't know that it hasn't voted there before, on a disk that it has lost. So every epoch
begins as a restart of all does, by the [rejoin rule](rejoin.md), among the new committee. Peers answer only for the
epoch that they are in, so the argument there holds for each epoch as it stands. A shortcut for nodes that "saw the
handover happen" would be unsound: a node that replays old blocks sees just the same.

That costs a round of questions and two skipped turns. In the simulator, with links of 1 to 3 ms and the newcomer
started at once, the longest wait for a block across a handover was 54 ms, where 50 is the usual gap.

Nodes that have seen the end stop voting, which would strand one that missed it. So handovers are saved before the engine
hears of them, pushed to the peers, and asked for whenever no blocks come. Sequencers link only to those who sit, so a
candidate, or a node that has slept through a whole turnover, asks the members' APIs. That one route answers even while a
node isn't caught up, or a Quay that is halted for want of the newcomer could never tell it that it has the seat.

## Clients

| option | |
| --- | --- |
| Each answer carries the handovers | No state in the client, but about 0.8 kB for each handover there has ever been (derived: nine votes and a header), on every read. |
| A proof of the committee's row in the state | Circular: the proof needs a certificate of the committee in question. |
| **The certificate names its epoch, and a client fetches what it lacks** | Chosen. One more round trip for each client, once. |

A certificate counts only at the heights of its own epoch, so keys that have left are worthless to a client that knows that they have.

## Keelchain

A roll needs every signer of a lot and a claim takes over 40 blocks, so lots can't all move at the handover. Instead an old seal
is gathered from those of its keys that still sit. Sequencers sign as before, the gatherer keeps asking until each input
has a quorum of its own keys, and one transaction can mix inputs of several committees.

- **The rule** is that a quorum of each seal in use must go on sitting. Demanding a spare as well would forbid the first
  replacement among four sequencers. So the margin can reach 0, and is a metric.
- **Sitting is not enough.** The first rule let live sequencers be replaced while a dead one kept its seat, until an old
  seal needed the dead one. The deciding vote now counts only keys that are off the bench or among the voters.
- **Deposits don't count as in use.** Their refund needs no seal, and otherwise anyone could block every replacement by
  paying dust to an old address.
- **A batch fixes both its batons' rosters when it is cut**, so all rival payouts make the same script, and one that was
  sealed before a handover is still right after it.
- **Idle batons are moved by a Void**, not by an operator's empty Payout as refills are. With the operators gone, an
  empty batch that waited for one would have blocked the harbour's lane.
- **Quay's seeds** were the part that we nearly missed. A lot made after a handover has the new seal, but its Escape
  starts from a seed under the old one. Such lots count as in use, and are rolled once operators have bought new seeds.
  The old trees can't be spent to the new seal while any lot's graph hangs from them, and we don't go back for them
  afterwards: each replacement writes off the unused stock.

## Evidence

| what | where | result |
| --- | --- | --- |
| The production sequencer, with faults at the boundary: all killed in each of its first 12 ms, a last block that must be proposed again, a node that misses it, backups from two epochs before, cheats that hide the successor | `harness/tests/simulated/handovers.rs` | pass |
| Every way out of the vault, with real scripts, after one replacement and after all | `ledger/tests/bridge/committee.rs` | pass |
| Clients and followers that slept through four handovers | `follower/tests/follower/handovers.rs` | pass |
| The whole bridge under drawn faults and cheats | `simulation --replacing --seeds 0..3000` | 4,457 replacements, no seed failed |
| A lost sequencer under load, and a lot from before claimed | `ferry/tests/committee.rs` | passes |
| All four of four, 55 blocks apart, on one 8-core machine | `scenarios/committee-turns-over.toml` | clean audit of 2,843 crossings, and no stall over 0.45 s |
| Three of twelve, each with a 3-block reorg, on 64 nodes and one quiet 8-core machine | `scenarios/new-sequencers.toml --load 0.1` | clean audit of 9,036 crossings. Quay's longest stall was 1.06 s, and the slowest withdrawal took 6 blocks |

At its full load the last scenario swamped the same 8 cores before its first fault, and ran them out of memory.

## What the first long runs found

Every hand-written test passed before these three came to light.

- **A Sweep with deposits from both sides of a handover couldn't be signed.** Two rosters that differ only in their
  sequencers have one covenant, and it signed each input twice. The simulation found it on 2 of its first 200 seeds. The
  64-node run had *passed* with it, with 375 of 2,930 deposits refunded, so these scenarios now allow no refund.
- **Operators refused every roll after a handover.** The roster of Quay's seed was in a table of its own, but an
  operator derives a roll's graphs again from the few rows that its watcher has copied, and got other ones. It is in the
  lot's row now. Only real processes showed this, as a second replacement that was refused for ever.
- **A lot for which the leaver stood in can never be rolled**, and holds up both the turnover and the bond of any operator
  that has left. Nothing can sign for it, so operators now claim such lots first.

## A control that rested on luck

`the_same_leader_is_caught_equivocating_if_the_rejoin_rule_is_blinded` began to miss when the votes' channels were split
by epoch. It missed on 2 of 8 seeds then, and on 1 of 8 without that change. Our first guess was a race with the ninth node's vote, and
holding that vote back didn't cure it. A trace showed the wiped leader asking dead peers for its blocks, at half a second
each, until its view timed out. The test now also gives it a timeout of 6 s, so the view stays open in both twins.

## A simulator that listed too many peers

The test of a node that misses the handover passed on its own seed and stalled for over 30 s on 2 of 7 others. The node
was asking peers at random for the last block, and the simulator had told it of four future sequencers that real links
would never list. It now lists the sitting committee alone, and that test passes on all 49 seeds tried. What it showed is
still true on a smaller scale: a fetch from a silent peer waits out a timeout that [grows while Quay stalls](pacing.md),
up to 8 s, so a halted Quay that needs one node to fetch a block can be slow to start.

## What an independent check found

After three quick replacements, three other sequencers went down (`scenarios/check/replaced-to-no-margin.toml`). Quay still had its quorum, and yet
about 90 withdrawals waited 27 to 29 blocks. Batches went to the emptiest lane, and the emptiest were those that had not yet moved to the new
committee, whose seal now lacked a quorum. Neither a Payout nor a Void could be sealed there. We had checked that a seal *could* still be made, by
counting keys that sit, and not that it could be made *now*. Lanes that have moved now go first, and an old one is passed over while too many of its
keys are benched: a withdrawal is better off queued, where it can be reclaimed with no seal.

## Moving the batons at once

That cure left a gap. Batons moved four a block from the next Keelchain block on, and only in lanes with nothing unburied. Now the block of the handover approves the Voids, and sequencers send them without
waiting for Keelchain. The nine that have just voted are enough to seal them, and a sealed Void needs none of its signers again.

Our first version moved every lane, and barred operators from those empty batches so that none could get in a Void's way. With its deadline made strict again, `--replacing` failed on 1 seed of 1,000 (838). Two
handovers came a block apart, a cheat paid the miner to hold each Void back for 5 blocks or more, and withdrawals stood behind both. Letting operators pay the empty batches didn't help, as cheats delay those too.
So one lane stays open until another has moved, and takes withdrawals only if no moved lane is free. Then all 1,000 passed.

We also considered refusing a replacement until the last one's batons have moved. One unpaid batch that its user never reclaims would then block it, just when the operators are gone.

What is left takes four of the old twelve to be missing: the one that left, and three more before the Voids are sealed or an earlier batch is paid. A handover in two steps, which ended only once every lane's
Void was sealed, would close that too. It would also void batches that are being paid, and keep a dead sequencer in its seat meanwhile, and we did not build it.

## How each output moves to the new seal

| what | moves to the new committee | paid by |
| --- | --- | --- |
| batons | by Voids, 16 at a time from the handover on. One lane stays open until another has moved (while withdrawals are queued, the escape lane's doesn't count), and a lane with an unpaid batch follows once that is paid | the baton |
| escape outputs | with the next payout from them, or the next Sweep | the baton, or the deposits |
| Quay's stake outputs | operators buy new ones; the unused old ones are written off | operators |
| lots | by a migration, once Quay has new stake outputs, or by being claimed | an operator's migration fee |
| deposit addresses | wallets derive new ones. An old one is still swept if all its operators sign, and is always refundable | |

## A test that passed by luck

`cluster_committee` demanded that a lot from before the replacement be claimed after it, and once failed with a clean audit. Its founding lots hold
nearly 500 coins each, more than an operator has free at once in that run, so it rested on one of a few small lots happening to be claimed.

As a proxy we counted the claims that were not taken early: 1, 0, 0 and 0 in four more runs; 4, 4 and 5 with lots of 100 coins; and 14, 17 and 15 with
lots of 50. The scenario is still played unchanged. A second run has lots of 50, and demands three old lots where the first demanded one.

An independent review judged that at least as strict, and pointed out what the failure also shows. Operators never save up for a large lot that
is left behind. They spend their credit on newer small ones, so under light traffic it can stay for good. [They do now](lots-that-never-roll.md#saving-up).
