# N68: With the veto on, an operator that missed blocks which no sequencer or operator still holds vetoes honest claims until its owner consents

Component: operator
Status: open
Tests: `an_operator_that_is_sent_to_a_snapshot_vetoes_no_honest_claim` (expected to fail), `an_operator_that_is_sent_to_a_snapshot_waits_six_blocks_for_its_owner`, `with_the_veto_on_it_gets_the_blocks_that_it_missed_from_another_operator`, `blocks_that_the_sequencers_lack_come_from_an_operator_though_another_lies`, `or_from_the_one_sequencer_that_has_them`, `with_the_veto_on_it_keeps_the_blocks_that_it_has_checked`, `what_it_catches_up_on_is_flushed_at_once`

## How it showed

An independent review of [N40](N40-restart-spares-forged-claims.md) briefed a vetoer as the driver does after such an outage. Quay was honest, and so was the claim. It was vetoed 6 blocks later.
So a crash alone breaks two promises: that no honest claim is vetoed, and that a node comes back unaided. Each claimant loses its stake and that lot, and keeps its credit. At k = 1 nobody is repaid meanwhile.

[The check of the promises](../runs/promise-check-2027-01.md) met it under load, in seed 106, with the veto at 2. Sequencers lost their disks in pairs, and the power failed everywhere after each pair.
Two operators with `flush = "rarely"` came back behind the oldest block that any sequencer had. In the 75 seconds before their owners consented, six honest claims were vetoed, and 0.067 coins of stakes were lost.
In seed 604 of [the third check](../runs/promise-check-2027-01-c.md) nobody consented, and 0.757 coin was lost.

## Cause

An honest snapshot and a forged one look alike, and with the veto on nobody can vouch. A restart used to take the snapshot on trust.
Since [H10](H10-restart-launders.md)'s fix it trusts no later approval, and since N40's none from its absence.

Sequencers now keep 16 GiB of old blocks ([H3](H3-operator-away.md)), but one that loses its disk starts from a snapshot. So once each has done that, they hold nothing older than the first of those snapshots.
`a_long_outage_is_no_breach_and_hides_no_lie` shows the shorter outage with the veto on.

Two faults made crashes enough. An operator first flushed 5 to 10 seconds after a start, so one that lost power more often than that lost the same blocks each time, and fell ever further behind.
And it took a snapshot as soon as most sequencers said that they lacked a block, though the other operators still had it.

## Why those fixes stay

Without them, captors who wait for a restart take whole lots from the vault, which is what the veto is for. That is worse than lost stakes and a wait that the owner can end.

## Fix

- **An operator flushes what it fetches until it has caught up.** A loss of power then costs it only blocks that came since its last start.
- **Before it takes a snapshot, it asks every sequencer for the blocks, and with the veto on every operator** (`follower/src/holders.rs`). Those that offer them take turns of 10 s, in random order.
  It checks and executes what it gets, so it trusts none of them, and H10's and N40's fixes stand as they were.
- **With the veto on, an operator keeps old blocks as a sequencer does**, up to `old_blocks_bytes`. It used to drop those that it had checked, and so held only its log of 256 MiB. That test was seen to fail first, on a real process.

Seed 604 was run again, once, with 74 losses of power and 7 of disks. Every operator mended unaided, and no stake was lost. One quote of 341 was far from its fee, which was that of the next quote, as in [N150](N150-quote-far-from-fee.md).

## What remains

It is still sent to a snapshot if no node that answers within 5 s holds the blocks. So it takes an outage that is longer than any sequencer's or operator's old blocks reach,
which is 16 GiB by default. Or every operator that has them is down or cheats. Cheats that send a trickle also take turns from an honest holder, and the search ends after 10 minutes.

No cure for that keeps N40. With the blocks gone, an honest Quay and captors can show an operator the same snapshot, the same Keelchain and the same words from other operators, who may all cheat.
It must veto the claim in one case and spare it in the other, and nothing that it can see tells them apart.

## Cost

A snapshot comes up to 5 s later while any of those nodes is down, and up to 10 minutes later if some send a trickle. An operator that is catching up flushes after each batch of blocks. With the veto on, an operator uses up to 16 GiB more of its disk, and writes each block twice.
An independent test found that after an upgrade it then logged a warning for each block of the earlier rules. It no longer does, which has no test.

## Review

An independent review, which ran nothing, found that the argument stands only for an operator that has nothing but a snapshot and others' words. It doesn't show that the blocks must be gone.
An operator drops old blocks once it has checked them (`keep_blocks_after`, in `driver.rs` and `assembly.rs`). With the veto on it could keep them up to `old_blocks_bytes`, as sequencers do, which takes a few lines and 16 GiB.
A sequencer that lost its disk could also fetch the old blocks back. Those only narrow the bug. A proof of execution, as in [K46](K46-nine-and-an-operator.md), would end it, since an honest Quay could prove its snapshot and captors couldn't. That is large.

An independent tester of the fix ran seed 604, and a run with three times its lost disks, and then more losses of power and reorgs, at a veto of 2. No operator took a snapshot, and no stake was lost. With the blocks gone from every sequencer, an operator got them from another; when that one was paused for its first 10 seconds, it took a snapshot and stopped, as described above. By reading only, the 10 minutes begin anew only if it was caught up when it met pruned blocks, so one that falls behind first may skip a later search.

A search's deadline is now forgotten ten minutes after it has passed. That change follows from the reading above, and has no test of its own.

An independent tester read that change, and ran nothing aimed at it. A search that is needed within those ten minutes can still be skipped.

## Where it stands

The fixes above narrow it. Only a proof of execution would end it, and that was not reached.
