# N170: The fault tests fail when the one disk that all their nodes share is slow

Component: tests
Status: open
Tests: none for what is left. For the rest, `bad_week`, `committee_turns_over`

## How it showed

CI found it. At 239e57e1 those two scenarios and three tests of `cluster_quay` failed in one run, having passed before. Its log kept no reason, only that in `committee-turns-over`
Quay had made 2,260 blocks by block 170, some 500 too few, and that Keelchain was two blocks late.

## Cause

This is inferred from those figures, and not proven. The clusters of a run write up to 48,000 times a second to one disk, and every Quay block waits for several syncs in a row. With a library that delays every node's syncs, on seed 1:

| scenario | the syncs | runs | Quay at block 170 | result |
| --- | --- | ---: | ---: | --- |
| `committee-turns-over` | as they come | 9 | 2,730 to 3,048 in the five that were read | passed |
| | up to 4 ms late, with stalls of the disk or of every process for up to 2.5 s | 22 | | passed |
| | 10 ms late, and 30 ms | 2 | | passed |
| | 80 ms late | 1 | | **failed**: late withdrawals, and a halt once a second seat was killed before the first was replaced |
| | 150 ms late for 35 s | 1 | 2,438 | passed, with a wait of 10 blocks |
| | 300 ms late for 35 s | 1 | 2,426 | **failed**: a wait of 21 blocks |
| | 100, 150 and 300 ms late for 35 s, on a disk that a build had stalled too | 3 | 1,305 to 1,339 | **failed**: waits of 13, 14 and 21 |
| `bad-week` | as they come | 1 | | passed, with a deposits' p99 of 9 blocks |
| | 30 ms late | 1 | | **failed**: 14, against a limit of 12 |

Quay takes one Keelchain block in each of its own, so it falls behind once its blocks are the slower. These scenarios' Keelchain is 300 to 600 times as fast as a real one: 30 ms there stands for a sync of 9 s, on every node at once.
That is a fault which neither scenario asks for, and which nodes on machines of their own don't share.

## Fix

If that is right, the fault was in the rig. On a machine that has room, `scripts/check` now keeps the tests' files in memory, and `scripts/steady_disk.rs` makes each sync take 1.5 ms, and one in 53 take 12. With 1.5 ms alone Quay had made 2,755 blocks by block 170, as on the disk. No limit, seed, load or fault has changed.
The tests kill processes, and never cut the power under a filesystem, so a sync decides nothing in them but time. Memory with no delay was tried first, and an independent review found it too easy: kills would seldom land in a sync.

The four heavy scenarios also run one at a time now, the tests in `crowds` have cores of their own, the examples in comments are no longer compiled beside it, and a failure's reason is printed last.

What the other three failures showed in the nodes is [N151](N151-flood-piles-up-on-a-link.md) and [N152](N152-audit-fails-on-load-shedding.md).

## Cost

The Rust tests no longer meet a real disk's stalls. The guide and the clients' tests still do, as does `ferry bench`, and `TESTS_ON_DISK=1 scripts/test` runs them all so. A full-size scenario takes about 6 GiB more memory.

That hid two things, and [both are back](../test-rig.md#slow-syncs): `lights-out` runs on the real disk, and slow syncs are a fault that any scenario can ask for. `bad-week` with 30 ms syncs is [N370](N370-slow-syncs-make-deposits-late.md).

## Review

An independent tester read the second form, and timed 400 syncs of each kind. No scenario was run. The library does delay `fsync`, `fdatasync` and a syncing `pwritev2`, by 1.6 ms each.
**It is much nearer to a disk than the first form, but still looser than what it replaced:**

- Every sync takes the same time. That machine's disk, while busy, took 2.6 to 4.0 ms at the median, and 4.5 to 11.5 ms at the 99th percentile.
- A syncing write waits before it is made, so a kill seldom finds it written but not yet returned. PostgreSQL is started with no environment, so its syncs take no time.
- `bad-week` and the tests in `crowds` compete with less than they did.

No assertion, seed, load or fault is eased. The script now says where the files go, keeps a failed run's logs, and avoids a folder that can't run programs. It still ignores a cgroup's limit on memory.

The slow syncs were added after that review, and the wait now comes after the write.

Another independent tester timed 1,500 syncs under that last form: 1.6 ms at the median, and 28 of 12 ms. No scenario was run.

- **The library is stricter than its second form**, and still faster at the median than the busy disk was. It has no long stalls, and PostgreSQL still gets no delay.
- **The scheduling is looser.** On 32 cores a heavy scenario now runs beside one other cluster, where it ran beside a second scenario, so its limits are met with more CPU. The two light scenarios go the other way: they get 8 cores, where they had 16. No limit, timeout or retry has changed.

## What is left open

Fault tests keep their files in memory, since some failed on a slow disk. That was not reached: no fix has been tried.
