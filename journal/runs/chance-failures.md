# Chance failures, and what each depended on

CI runs about 1,600 timed tests with no retry, on a host that at times withholds 40% of its CPU. It had refused two changes in a row, each for two such failures. This follows [the earlier repeats](repeats-under-rules-5.md).

| test | it depended on | now |
| --- | --- | --- |
| `of_hundreds_of_payments_at_once_…` | No request being in a sequencer's hands as that was killed, and every node answering within 375 ms | [NF1](../bugs/NF1-a-slow-node-taken-for-a-holder.md) |
| Any test of a whole bridge | Keelchain's node not being stopped between two lines | [NF2](../bugs/NF2-ready-before-its-controls.md) |
| `a_rolling_restart_…` | Quay listing a stopping member within 2 s | The member waits for up to 7 s while blocks come |
| `the_sweeps_operator_is_replaced_…` | A strained coordinator's patience fitting in 6 s | It has production's deadline |
| The two tests of locks through a halt | A client finding a restarted Quay within 10 s. A swapper's own round may take 10 s to refresh, 3 to read and 3 to unlock | Their grace is 40 s |
| The browser's fast deposits, its consoles, and the devnet's tour | A lender beating six blocks of 0.5 or 1 s | The first three stop the miner. The tour can't, and has slower blocks |
| The guide to running a node | Quay being under nine blocks behind Keelchain at the moment of each `ferry status` and `ferryd doctor`. It had made no block for 9 s, and `status` rightly said so | The script waits for them to pass |
| `smoke_passes_with_a_graph_for_each_deposit` | Two cores signing 60 graphs within seconds. The run takes 46 s of CPU, and two withdrawals were a block late | It has more cores, as do the other tests that play half-second blocks. Its limits stand |
| The Python fuzzer | Its run on the relay ending before the sequencer archived a withdrawal | Each run makes its own |
| `a_gap_is_filled_although_…` | A freed port staying free, and SQLite's lock coming within 5 s. Which of them failed is not known | Neither. One other test freed a port of 127.0.0.1 |
| The simulation's slice at production's timing | 4 cores doing its work in 600 s | It has 8, and counts as hung after 30 minutes. Split, each part would have had to reach every path by itself, or none be checked |
| [U31](../bugs/U31-backup-test-fails-now-and-then.md)'s test | A restarted node answering `/health` within 2 s at least once | The harness gives a call longer as its wait goes on. That fits the only failures whose logs were kept, so U31 stays open |

[U20](../bugs/U20-no-block-after-a-power-cut.md) was seen once, outside the suite, and no test depends on it. [GA1](../bugs/GA1-a-plan-too-old-to-sign-stays-open.md) is still open in the rules, but the stored bridge's tests mine only while no plan is being signed.

## The hunt

The tests that came with the redesigns were read for races. Then 1,530 timed tests ran once each, 480 of them on clusters, with the release program of 75e31bc7, on 14 cores that compilers shared. The machine's load average was from 70 to 270.
The full-size scenarios, the simulation's slices and the cluster tests under `quay::`, `stalls::` and `machines::` were left out. **Six failed.**

| test | cause | now |
| --- | --- | --- |
| Two, in their first second | [NF2](../bugs/NF2-ready-before-its-controls.md) | Fixed |
| Both of `committee::`, and `every_claim_of_a_storm_…` | They play blocks of about half a second in real time, and Quay was down to 2 to 5 blocks for each. Withdrawals were late, or a claim began too late for the drain. With the load under 100, one of them used 50 of its 70 blocks of drain | They have 4 cores, not 2. **They still need a machine that keeps up** |
| The new test for NF1 | Its own premise | It is mended |

The guide to running a node passed 6 of 6 times at those loads.

## Wrong guesses

- That reading would find the next failure. It found three more tests that race a lender, but the commonest failure was in the first second of any cluster, in code that no recent change had touched.
- That a slow node is always heard out now. A client keeps only one more call open than there can be cheats.
