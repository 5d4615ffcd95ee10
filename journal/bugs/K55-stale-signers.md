# K55: With sealed Takes off, signers that trail Keelchain by a day can seal a Sweep whose lot can be taken at once

Component: signing
Status: not a bug
Tests: `refusals::a_lot_whose_sweep_trailing_sequencers_seal_cant_be_taken_at_once` in the cosigner's tests

## How it showed

The first reviews reasoned it: a signer takes a plan's age from its own view, which only has to reach Quay's tip.

## Why it is no bug

Half of it is true. In the test a Claim matures while Quay stalls. A quorum of sequencers refuses the Sweep with current views, and seals it with views that stopped at Quay's tip.

But the Take also has a timelock of `take_blocks` on the lot itself, which starts when the Sweep is mined. Keelchain refuses the Take in every block of that window, and no signer seals before Quay holds the graph.
So a Challenge has as long as it has against any other claim, and in the test it ends this one. The same timelock covers a `take_blocks` so long that no plan looks old; that setting was not run.
