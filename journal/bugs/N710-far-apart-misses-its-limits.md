# N710: On three continents, with 3-second blocks, twice the peak narrowly misses its limits

Component: tests
Status: open
Tests: none, since it takes a whole machine of 32 cores; `ferry bench scenarios/three-continents.toml` shows it

## How it shows

Three of four full-size runs had a deposits' p99 of 11 blocks, against a limit of 10. One of those also had a median confirmation of 619 ms against 600, and another a p99 of 1,521 ms against 1,500. Nothing was refused.

## Cause, and what to try

Signing a plan takes seconds on these links, and several random blocks can come in that time. With 10-minute blocks it would cost none (derived). [Round trips](../round-trips.md#what-is-left) has the runs, and what is left to cut.

[Asking for attestations ahead](../deposit-waits.md#far-apart-attestations) has since cut a plan's signing by about a third, in shortened runs.
Even so, `far-apart` [failed both whole runs](../runs/speed-2027-01.md#the-final-figures-at-e57be100) at `e57be100`, with a deposits' p99 of 11. One also had a withdrawals' p99 of 5 against 4, and a median confirmation of 687 ms. `three-continents` was not run again.

## Where it stands

One fix was tried, and was not enough. The further cuts were not reached, and we have no measurement of either scenario with request streams and pipelined views. `as-deployed` has `far-apart`'s load for its first 30 blocks, and its deposits [now wait 8](../runs/several-machines.md#the-releases-build) on nine machines.
