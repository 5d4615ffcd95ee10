# N284: With the veto on, an operator that sees Keelchain only in bursts of 13 blocks or more can miss a Veto while Quay is silent

Status: open
Tests: `so_does_one_whose_bursts_are_longer_than_its_last_margin` (expected to fail)

## How it showed

An independent tester cut an operator off from Quay. Its node showed a claim at depths 9 and 22, and then nothing until the Take at 36. It sent no Veto, in 2 runs of 2. At ed662da5 it vetoed at depth 24.

## Cause

It came with the fix of [N69](N69-slow-start-vetoes-honest-claims.md). An operator that has been away gives Quay 6 blocks, unless the Take is within 12. One that is blind again before those 6 are over, and until the Take, never acts.

## Why that fix stays

This needs a captured Quay, an operator that sees under 6 blocks at a time, and an absence of over 12 blocks that ends at the Take. N69 needed only one outage with nobody cheating, and cost honest stakes and lots.

## What to try

Nothing has been tried. Widen the last margin by the length of the last absence, or give each claim one wait only. An operator that goes blind during its first wait would still miss the Veto.
