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
