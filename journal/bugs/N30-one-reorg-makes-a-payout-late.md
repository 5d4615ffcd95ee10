# N30: A single reorg may make a payout miss its 2 hours

Status: open
Tests: none that still fails. Other fixes shifted its seed, which failed at 51bd7a97

## How it showed

The simulation's books stopped restarting the 12 blocks at one reorg (K75). A variation of seed 20041, with ample wallets, then left a withdrawal unpaid for 12 blocks.

Seed 2710324 with `--replacing` is late too, with one reorg of 4 blocks in the ninth of its 12.

## Cause

Not traced. The reorg is inferred: it is the only removed excuse that fits that run.

The fixes of V3, H5 and H6 shifted the dice, so the late variation is now 20044, and 20042 passes the strict rule. In 20044 the only lane redoes two batches after a reorg of 4.
The next one then stays unmined for five blocks though the honest operator offers in each, and there is another behind it.

## Review
