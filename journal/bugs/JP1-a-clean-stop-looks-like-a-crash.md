# JP1: An operator that is told to stop can exit with "the vetoer crashed"

Component: operator
Status: fixed
Tests: `and_one_among_operators_that_stay_up_but_withhold_or_falsify_their_attestations`, which showed it once

A node now finishes its open plans before it stops, so another thread stops it. The vetoer could end between the main loop's look at that signal and its look at the vetoer.
The loop now looks at the signal again before it calls that a crash.
