# TR2: A refounding lost a deposit that a reorg had put back in the mempool

Component: founding and recovery
Status: fixed
Tests: `a_sweep_whose_deposit_a_reorg_took_keeps_the_books_open_unless_that_was_double_spent`

An independent test of [TO1](TO1-abandon-ignores-a-waiting-sweep.md)'s fix made a reorg of one block after the halt. `move` closed the books at once. The deposit and its Sweep were then mined, and 7 coins were lost.

**Cause.** A Sweep with any unmined input was taken to be dead.

**Fix.** It is dead only if an input is spent, or the deed has the orphaned payment and one of its inputs is. So the deed now carries the ancestors of what a deep reorg took. The mempool can't decide it, since every member must get the same answer. The test came with the fix.

**Cost.** A deposit that was double-spent in a shallow reorg, within a week before the halt, looks alive. If it was alone in a signed Sweep, members must name its amount with `--abandon`, though nothing is lost.

In a rerun of the first case, `move` kept the books open.
