# Shipped settings, slow syncs, time and failing records

Four ways in which a run's verdict said less than it seemed to.

## Shipped settings

The harness wrote each configuration itself, and gave operators `flush = "rarely"` while the ceremony wrote `"lazily"`. A review that compared the two measured 17% more CPU at the peak. No scenario had tested what was shipped.

| option | verdict |
| --- | --- |
| Found every test bridge by the ceremony | It founds an empty vault, and scenarios need 400,000 funded wallets. |
| Share the ceremony's constructors | They cover two roles of five. Lenders, watchers and relays are shipped only as files. |
| **Parse `config/*.toml`, and change only files and addresses** | Chosen. A test runs a real ceremony, compares every key of the five roles, and demands that the differences are exactly those that it lists with reasons. So it also fails if the ceremony and `config/` disagree. |

The published figures were all measured before this, and their pages say so.

## Slow syncs

| option | verdict |
| --- | --- |
| A switch in the store | Test code in `ferryd`, and it would miss the consensus library's own files. |
| A FUSE or device-mapper disk, or `strace` | They need root or another program, and the last stops a process at every sync. |
| **A preloaded library that the harness carries as bytes** | Chosen. The workspace forbids `unsafe`, so `build.rs` compiles it apart. It reads its orders from a file at each sync, so a fault starts and ends in a running node. |

- The loader only warns when it can't preload, and a static program ignores it. So the harness looks for the library in each victim's memory map, and the report counts the syncs that were held up.
- A slow disk doesn't make its node "busy" for other faults, and its victims have a generator of their own. Otherwise slowing all 12 sequencers would leave `bad-week` nobody to kill, and any slow disk would change its other victims.
- The seed fixes which of a node's syncs stall, by their number. When those come still differs from run to run.
- A wrong guess: the first test stalled one sync in two of an idle operator for two blocks, and saw no stall, since it made hardly a sync. The count is what showed it.

`lights-out` is the scenario on the real disk. It was already in CI, so it adds no minutes. `committee-turns-over` and `bad-week` had failed there for the disk's sake ([N170](bugs/N170-one-disk-for-every-node.md)), and have limits on waits that `lights-out` lacks.
It still has the 2 hours and the limits on stalls. It passed there twice, once before followers flushed every block and once after, beside builds and at a load average of 90 to 160. Its longest stall was 0.9 s.

## Time

A suspended virtual machine shows in one of two ways.

**Its monotonic clock stops too, and its wall clock is stepped.** The record now runs by the monotonic clock. Keelchain is another process and gives wall times, so a thread notes each step within 20 ms, and they are converted.
Giving Keelchain the harness's clock would be exact, but its blocks' timestamps would then drift from the nodes' clocks. Conversion can misplace a block only after a step back that is shorter than a block, and by no more than the step.
The second checker sets Quay's own times against the record's, so it refuses a record with a step.

**Its monotonic clock runs on.** The same thread notes that it overslept. That alone would excuse too much: a starved or stopped harness says nothing of the nodes. So the audit also demands that the gap is longer than a block and that
Keelchain mined nothing in it. It takes out only the gap, less 250 ms at each end. A stall of Quay that overlaps a pause keeps all of its other time, and a shorter pause counts against Quay as before.
The machine's CPU counters were considered as the second witness, but a frozen container's host goes on counting.

The load's schedule doesn't stop for such a pause, so what fell due in it is sent at once afterwards. That is harder on the bridge, and is left.

## Keeping records

[K72](bugs/K72-lost-record.md) could be settled only by argument. A run's folder was cleared by its next use, and a test's was deleted even when it failed.
Now a run leaves a mark until it passes, so one that was killed counts as failed, and the next run moves a marked folder's files aside. A failed run, or a cluster that a panic drops, is also copied to `FERRY_KEEP`, without the nodes' disks.
