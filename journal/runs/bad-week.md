# Tracing `bad_week`

CI refused f72f98c4 since the deposits' p99 was 13 blocks, against a limit of 12. One block has over 1% of the deposits, so that p99 is the wait of the unluckiest block. The least is 7.

We replayed each record plan by plan, and logged every vote of two runs. That found three causes: [N2800](../bugs/N2800-a-split-view-waits-out-its-timeout.md), [N2801](../bugs/N2801-stored-plans-dropped-for-nothing.md) and [N2802](../bugs/N2802-a-lost-node-passes-for-lag.md).

## Every run

These are release builds on seed 1, with their files in memory as in `scripts/test`. Each had its cores to itself unless it says otherwise. The machine's other cores were full, at load averages of 100 to 380. Builds with the fixes were incremental.

A short run had a drain of 10 blocks. That leaves some claims unfinished, so only its waits count.

| code | disks | cores | length | deposits' p99 | longest stall, ms |
| --- | --- | ---: | --- | ---: | ---: |
| b1c5baa3 | sound | 8 | short | 11 | 1,679 |
| b1c5baa3 | sound | 6 | short | 11 | 1,678 |
| f72f98c4 | sound | 8, shared with compilers at first | whole | **15** | 1,764 |
| f72f98c4 | sound | 8 | whole | 10 | 434 |
| f72f98c4 | sound | 8 | short, votes logged | 10 | 567 |
| f72f98c4 | sound | 6 | short | **22** | 5,141 |
| f72f98c4 | slow | 8 | whole | 12 | 3,699 |
| f72f98c4 | slow | 8 | short, votes logged | **13** | 4,746 |
| with N2800 and N2801 | slow | 8 | short | 12 | 2,698 |
| with N2800 and N2801 | sound | 6 | short | 11 | 700 |
| with all three | slow | 8 | whole | 10 | 1,875 |
| with all three | sound | 6 | whole | 10 | 547 |
| with all three | sound | 8 | whole | 9 | 478 |
| 8c21860c | slow | 6, shared with a release build | short | **48** | 7,308 |

One more run with all three was stopped early, to fix [TZ1](../bugs/TZ1-a-new-sealer-looks-like-a-rewrite.md). The three whole runs passed, audit included.

The last run **failed**, and left 23 deposits to their Refunds. Its processes got about 3.7 cores, where the run on 6 cores of its own used 5.4. It was not repeated, so slow disks on 6 cores have no passing run.

## Did the fixes since b1c5baa3 make it worse?

That is neither shown nor ruled out. The release has the same rule for views, and stalls of the same length. From block 1 to 60 on 6 cores, operators and sequencers together used 2% more CPU than in the release.
The release did better in the one pair on 6 cores, but the same code gave 10 and 15 on 8.

## What is left

- Faults on nearly consecutive blocks, as at 23 to 25, still cost a deposit up to three blocks. A paused or cut-off signer takes 1 to 2 s to be accused.
- A split view still costs over half a second, and several can come in a row. Nodes' counts of strikes are not brought together.
- Near block 78 four sequencers can be suspended at once, two of them sound again. No plan is made until they return, a block or two later.
- A sequencer that came back from being cut off once accused 20 sound operators, for its own plans only. It was not traced.
- In three runs on 6 cores, a restarted sequencer raised `history_lost`, which then cleared by itself. One was of f72f98c4.

## Under rules 5

Both forms failed at d8d21989 in a whole run of the tests, beside compilers and with the host taking up to 27% of the machine. `bad_week`'s p99 was 48, and the other gave up by block 9.
Was that the crowd, or a regression? That machine was occupied, so each of these ran once on an 8-core virtual machine of its own, on its real disk.

| build | scenario | deposits' median and p99, against 12 | taken by the host, at one look |
| --- | --- | --- | ---: |
| 2212981f | `bad-week` | 7, **13** | 6% |
| d8d21989 | `bad-week` | 7, 9 | 8% |
| d8d21989 | `bad-week` | 9, **14** | 17% |
| d8d21989 | The same on slow disks | 8, 11 | 4% |

That shows no regression, and no margin in either build: the scenario keeps about nine tenths of 8 cores busy. [Cheaper signing](../pair-keys.md) was built later.
Meanwhile the two run on the same 8 cores each, with the same limits, but no other timed test runs beside them.

## Absences that overlap

CI then refused 75e31bc7, since the run on slow disks gave up by block 47. We traced every plan, listing and Quay block again.

These are release builds on seed 1, on cores of their own, while compilers filled the machine's other cores. The host's share is of the whole machine, over the run. Short runs have 56 blocks, or 50 with sound disks, and a short drain, so only their waits count. Each ran once.

| code | disks | cores | length | taken by the host | deposits' median and p99 | longest stall, ms |
| --- | --- | ---: | --- | ---: | --- | ---: |
| 75e31bc7 | slow | 5 | short | 9% | 9, **22** | 5,403 |
| 75e31bc7 | slow | 8 | short | 15% | 9, **18** | 5,819 |
| with [NW1](../bugs/NW1-a-restarted-sequencer-stays-out.md) | slow | 5 | short | 10% | 9, **18** | 4,311 |
| with NW1 | slow | 8 | short | 13% | 8, 11 | 1,081 |
| with NW1 to NW3 | slow | 8 | short | 4% | 8, 10 | 880 |
| with NW1 to NW3 | slow | 8 | whole, and passed | 3% | 8, 10 | 1,113 |
| with NW1 to NW3 | sound | 8 | short | 4% | 7, 10 | 546 |

The host took less in the last three, so they don't show what NW2 and NW3 gain in the p99. Their own files have what each changed in the trace. One more run, with earlier snapshots, is in [the entry on backfill](../backfill.md#options).

**Where a late deposit's blocks go.** Faults fall at the start of a block, just before its plan is ordered, and most blocks have one. So a fault ends that block's plan, and the next plan must have its graph stored before the next fault.
That takes 1 to 2 s to find the absence, one of Quay's blocks to order the plan, two rounds, and another block. One block's deposits lost five plans in a row, to five different faults.
Everything that slows one of those steps therefore adds whole blocks:

| cause | cost |
| --- | --- |
| [NW1](../bugs/NW1-a-restarted-sequencer-stays-out.md): restarted sequencers stayed out, until Quay had a bare quorum or none | Stalls of 2 to 6 s |
| [NW2](../bugs/NW2-a-minority-passes-over-a-leader.md): nodes disagreed on which leaders to pass over | About 1 s a view, on a bare quorum |
| [NW3](../bugs/NW3-absent-signers-are-found-late.md): absent signers were found late | 1 to 2 blocks each time |

**What it wasn't.** The light operators didn't all become full: one did in the run that was checked. In the whole run, every member that was listed had met a fault shortly before.

**The CPU.** The scenario uses 5 to 5.6 cores when it has 8, in bursts after each Keelchain block, so on 5 it is simply short. The profile is flat.
Operators take 45% and sequencers 42%. Signing is about 15% of the whole, HTTP/2 9%, the engine 10%, and the kernel 28%, which overlaps those. We found nothing large to avoid, and cut only the alerts about members that are known to be away.

**What is left.** A p99 of 10 comes from faults on three blocks in a row, as at 23 to 25, and from a coordinator that dies with its Sweep signed and unsent. Five cores are still too few. Ten runs in a row were not made.
