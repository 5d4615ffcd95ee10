# U36: One block behind is listed as a spoiler

Component: signing
Status: open
Tests: `a_signer_that_is_one_block_behind_is_never_listed` (expected to fail)

## How it shows

A review found it admitted in [the design for lag](../ordinary-lag.md). A plan waits 40 s for a signer whose node lacks the deposit's block, and then accuses it. A cheat that answers after 39 s delays each deposit that long, unpunished.

## Weighed, and not built

Lag can't be proved, so what spares the one helps the other.

- *Leave it out until the next block, with no suspension.* A node that always lags would then cost every block's deposits 40 s, where its suspensions now double. Cheats could plead lag in turn, each ending a plan, for ever.
- *Give no wait to a signer that has lately used one.* That stops the cheat, and suspends an honest laggard sooner.

Both together might do, with one free omission for each coordinator in a block. That needs a new request, and runs with cheats at full size.

## Where it stands

[The sequencers' lists](../signer-availability.md) made it milder: a first strike lasts only until the next block, and strikes decay. A node that lags in every block still earns 4, 16 and 64 blocks.
The cheat that answers after 39 s is as before. No fix has been tried.
