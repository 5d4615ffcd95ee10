# Syncs in a row

## The problem

With 30 ms added to every sync, the median confirmation took 0.7 s, and `bad-week` missed its limit on deposits ([N370](bugs/N370-slow-syncs-make-deposits-late.md)).
[An earlier entry](fixed-cost.md#not-built) had put the flushes down to votes, "inside the engine". Reading the engine showed that only two of a view's eight were for votes.

## The count

These are the syncs that one block waits for, one after another, from its proposal to a user's answer. They are counted from the code.

| step | before | the least | after |
| --- | ---: | ---: | ---: |
| The leader creates the view's file: its folder, the folder above, its header | 3 | 0 | 0 |
| It saves its vote, which is the proposal | 1 | 1 | 1 |
| A voter creates the file | 3 | 0 | 0 |
| It saves its vote, and the block beside it | 1 | 1 | 1 |
| It saves the notarization | 1 | 0 | 0 |
| It saves its vote to finalize | 1 | 1 | 1 |
| It saves the finalization | 1 | 0 | 0 |
| It deletes an old view's file, which the next proposal waits for | 1 | 0 | 0 |
| The block store caches the finalization, and then archives it with the block | 2 | 1 | 2 |
| It notes that it has delivered the block | 1 | 0 | 1 in 8 |
| The replica flushes, if 64 KiB wait | 0 or 1 | 0 | 0 |
| **In all** | **15 or 16** | **4** | **5** |
| A skipped view, which ends most short turns | 10 | 2 | 2 |

Elsewhere nothing changed:

| path | syncs in a row | why they stay |
| --- | ---: | --- |
| A follower takes a block | 1 | [Its copy may be the last](flush-every-block.md) |
| A seal | 0 | |
| Nonces | 0 | They are never saved, so no old disk can bring one back |
| An operator's share of a graph | 2 for each lot | The log of graphs is irreplaceable, and with one sync, damage after a crash could undo a commit unnoticed |
| Its share of a Sweep | one commit of its mirror | It must hold the graphs before coins enter them |

## Options for the log of votes

| option | why, or why not |
| --- | --- |
| Fork the engine | Its log is what its safety rests on, and we would have to keep the fork |
| Create the files ahead, and delete them behind | The runtime holds one lock for both, so four syncs a view would still be in a row, and would just keep up |
| Reuse a ring of files | That needs a header of our own, and its own recovery |
| Let the engine run ahead, and hold its messages until the log is synced | It counts its own vote at once, so an unsaved signature could leave in a certificate by four other routes |
| A commonware `Metadata` with all views in it | It rewrites every view at each sync, and views pile up while none is finalized |
| **Keep the files in memory, and append their changes to one commonware journal** | Built. The engine takes its disk as a trait, so it is unchanged |

Only the last was built. The key's `Scheme` notes each signature, and the next sync is then a real one, which also saves all that came before. Other syncs wait for that one.
So a crash can lose only certificates that came after the last vote. [The rejoin rule](rejoin.md) needs a signer to have saved how it reached the view that it voted in, and that still holds.

`every_vote_is_on_the_disk_before_it_is_sent` kills a quorum 24 times, each just after a vote, and looks for the signatures on the disks. A test for equivocation wouldn't do, since the rejoin rule hides a lost vote. With the sync of votes to finalize taken out by hand, it fails.

**One journal has a cost that we first missed.** A damaged page used to lose one view, and now the journal cuts off all that follows it. So the log compares what was cut with the most that one sync writes, about two views.
If more has gone, the node treats its disk as old, and waits for intact peers. A restart doesn't end that ([N830](bugs/N830-damaged-votes-forgotten.md)).

bb0feab3's files are moved into the journal at the first start.

## Gains

12 sequencers, 6 operators, 30 s turns, 70 requests a second, and 30 ms on every sync. One run each, in the dev profile, on 8 cores of a shared machine.

| | confirmation, median | p99 | Quay blocks a second |
| --- | ---: | ---: | ---: |
| Before | 690 ms | 898 ms | 3.2 |
| One journal, synced only for votes | 308 ms | 801 ms | 8.4 |
| And receipts in batches, and the replica's flush after it tells | 294 ms | 724 ms | 8.1 |

The second step is within the noise of single runs. These blocks were too small for the replica's flush to matter.

## What is left

- The p99 barely moved. Every 128 views the block store creates six files, at three syncs each, and every 128 blocks four more (derived; the longest stall was about 460 ms in all three runs). That number is part of the stored layout.
- The block store syncs a finalization twice. Answering from the engine's own report would save both, but the replica would then run ahead of its disk.
