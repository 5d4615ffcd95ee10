# N841: An offer that was slow as the leader died missed the one block that reorgs left standing

Status: open
Tests: none; [the tenth check of the promises](../runs/promise-check-2027-01-j.md) met it once, in seed 1602

## How it shows

Keelchain had 2-second blocks, and the machine was busy. Four withdrawals were confirmed at block 190, just as the leader was killed. Quay lost 0.2 s, but it accepted their operator's offer only after 1.5 s, which was 0.2 s after block 191.
They were mined in 192, 196 and 200, and reorgs of 3, 3 and 5 took each of those. Block 203 paid them, one block late. Unlike in [K17](K17-no-block-survives.md), one block stood.

## Cause

Not traced. The operator had idle confirmed coins, and the bridge had all its lanes. It logs an offer only once Quay accepts it, so the offer may have been made late, or held up by the dead leader.
With 10-minute blocks such a delay would seldom miss one (reasoned).

## What to try

Time each batch from its cutting to its offer's sending and acceptance, while leaders are killed.
