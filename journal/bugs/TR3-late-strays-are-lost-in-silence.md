# TR3: A Sweep that no state has was still lost in silence

Component: founding and recovery
Status: fixed
Tests: `the_deposits_of_a_sweep_that_no_state_knows_are_minted_as_quay_would_have`, for the second part

An independent test of [U38](U38-what-a-refounding-can-miss.md)'s fix lost a deposit in two ways, each with nothing listed as left behind.

- The Sweep was mined after the deed was made, and only `found` looked for such lots. `move` now looks again before it closes the books, and `top-up` adds them to the deed.
- Without the seal the lot can't move, and was left out. It is now listed as stranded, so it takes `--abandon`, or a deed with a rescuer.

One that is still unmined at the cut-off is lost, since nothing that the members have shows that it exists.

In a rerun of the first case, `move` refused to close the books, and named the amount.
