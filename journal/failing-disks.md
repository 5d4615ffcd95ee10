# Failing disks, and other failures in silence

## The problem

An independent review filled a watcher's disk for 45 s. The watcher never challenged again, and `/health`, the log and `doctor` all said that it was
well. After one I/O error redb refuses every call until it is reopened, and the error was logged at debug level and retried for ever. Operators on
the same disk stopped following Quay, so they lacked the graphs of newer lots. A relay served a block with a flipped bit, since redb checks its
checksums only when it repairs.

## Options

Only the last was built. The others were ruled out on paper.

| when a write fails | why not |
| --- | --- |
| End, and be restarted | With the disk still full nothing starts, and nobody guards the vault. |
| Reopen the file | Opening repairs it, which writes. And new lots have nowhere to go. |
| Each owner holds back its unsaved rows | Three mechanisms, for the replica, the mirror and the logbook, and old graphs still can't be read. |
| **Copy the file into memory and open redb on that** | |

`crates/support/store` does this under all three, which hardly know of it. The cost is the files' size in memory: by [the sizing guide](../docs/operating/sizing.md) about
800 MiB for an operator at the peak, and 32 MB for a watcher. Every second it tries to write a new file and rename it over the old. Three things must be on the disk
before they are acted on, and ask: an operator's note of the graph that it signs, the graphs of a Sweep that it signs, and a sequencer's handover.

## Damage

redb checks every page on opening, and each row has a CRC-64 for what changes later. On damage the intact rows are copied to a new file, from both ends as far
as the pages can be followed. Starting empty would be simpler, but one bit would cost an operator every graph and its whole logbook, which it needs most when Quay
won't give them back. The loss is recorded in the new file until the owner has made up for it: the mirror looks at every lot again, and the replica writes a
checkpoint, or at the start goes back to its last. Nothing can make up for a logbook's entries, so the operator signs no graph until a person says that it may.

The first salvage closed the damaged database when it was done, and a test that flips bits in each page's head aborted the process: closing commits, the commit
panicked, and so did a destructor behind it. The database is now dropped while the thread unwinds, when redb writes nothing.

The consensus engine's files are not repaired. They hold votes and [the only flushed copy of the newest blocks](bugs/N124-sound-blocks-set-aside.md), and a bug that made all sequencers drop theirs at once could fork Quay. commonware panics on them,
often without the cause, so the sequencer catches that, tries a write to tell a full disk from damage, and names the folder and the remedy.

## On disks that were really full

CI fails writes with a limit on the size of files. Once, by hand, each node had a tmpfs of its own, and those of a sequencer, a relay and the vault's only guard were
filled under the same load. The guard's and the relay's stayed full for 34 s, and the false claims came after 15.

| the only guard | false claims mined | challenged while the disk was full | promises broken | 3 s after there was room |
| --- | ---: | ---: | ---: | --- |
| a watcher | 53 | 53 | 0 | no alarm |
| an operator | 49 | 49 | 0 | no alarm |

The sequencer ended with "No space left on device", which the scenario's report counts as a crash, and rejoined when it was started. `doctor` showed its note of
the error as empty, so the note is now written whole or not at all.

## What else was silent

| found by reading | now |
| --- | --- |
| A log line that couldn't be written was reported on the same standard error, which panics | It is dropped |
| A Keelchain node that is gone or far behind was retried for ever | `keelchain_lost` |
| A ready node with no new blocks, and a watcher that can't read Quay | `quay_stalled`, `mirror_stale` |
| A Challenge that isn't mined showed only in a metric | `claim_unchallenged` |
| A panic in a spawned task, such as the coordinator's, ended only that task | `task_crashed` |
| `/health` was 200 beside an alarm | 503, and `status` and `doctor` print the same list |

## A false alarm

A reorg of 5 has 6 new blocks, so Quay buries the first of them while a slow node still holds the old branch, and that node raised `deep_reorg`. The review blamed the
unwinding, but a view that hasn't begun to unwind does the same. A rival block now counts only if it is buried in the node's own view.

## What is left

- A replica's file that is damaged *and* was not closed cleanly can't be salvaged, since redb won't open it. It starts empty, as a lost disk does. The logbook and the mirror [pay a second sync](reviews-of-the-cures.md#failing-disks) to avoid that.
- Disks that hang, and rarer kinds of damage, came later: [K30](bugs/K30-hung-disk.md), [K31](bugs/K31-unnoticed-damage.md), [K32](bugs/K32-damage-ends-a-node.md).
