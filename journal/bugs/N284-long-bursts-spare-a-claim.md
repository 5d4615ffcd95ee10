# N284: With the veto on, an operator that sees Keelchain only in bursts of 13 blocks or more can miss a Veto while Quay is silent

Component: operator
Status: fixed
Tests: `so_does_one_whose_bursts_are_longer_than_its_last_margin`, `one_that_goes_blind_in_its_first_wait_gives_quay_an_hour_and_then_vetoes`

## How it showed

An independent tester cut an operator off from Quay. Its node showed a claim at depths 9 and 22, and then nothing until the Take at 36. It sent no Veto, in 2 runs of 2. At ed662da5 it vetoed at depth 24.

## Cause

It came with the fix of [N69](N69-slow-start-vetoes-honest-claims.md). An operator that has been away gives Quay 6 blocks, unless the Take is within 12. One that is blind again before those 6 are over, and until the Take, never acts.

## Why that fix stays

This needs a captured Quay, an operator that sees under 6 blocks at a time, and an absence of over 12 blocks that ends at the Take. N69 needed only one outage with nobody cheating, and cost honest stakes and lots.

## Fix

A wait that is counted in blocks never ends while no block comes. It now also ends in two other ways.

- **By the clock.** Once the vetoer has run for an hour with no new block, Quay has had the time that 6 blocks stand for. A pause of the process doesn't count. This covers a running operator, however long its node's bursts are.
- **By a wider margin.** A claim that it saw before it left gets no wait if its Take is within 6 blocks plus the length of that absence. This covers an operator that is paused between bursts, as long as they don't grow. It holds only for a claim that has been in view for ten minutes of one run ([TQ1](TQ1-a-stale-tip-ends-the-wait.md)).

Both tests were seen to fail first. The tester's case was also run on a real operator, paused between depths 9 and 22: it sent its Veto, and the programs from before the fix did not. That was once each, and before TQ1's change. The final rule was not run on real processes. The hour was played only in memory.

| option | why not |
| --- | --- |
| One wait for each claim | Two restarts in a row would then veto honest claims, which is N69 again. |
| An hour scaled by the pace of recent blocks | Blocks that are mined in a burst would make it a few seconds. |

## Cost

Two more cases can cost an honest claimant its stake. An operator is back from over six hours away, and its Keelchain node then stalls for an hour in mid-sync. Or it saw a claim while it was cut off from Quay, and is then away for about half of the time that was left.

An operator that runs for under an hour and 6 blocks, and is then away until the Take, still sends no Veto. It is not a running operator. With 2-second blocks, as in the tester's first case, neither rule acts before the Take.
