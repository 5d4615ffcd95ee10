# N876: Where Takes need no seal, lost mempools make a Challenge dear though nobody bids against it

Status: open
Tests: `seed_3003082_a_challenge_that_nobody_outbids_stays_cheap` (expected to fail)

## How it shows

In seed 3003082, eight reorgs and then lost mempools keep a Challenge unmined. An honest operator pays 0.125 coin for its child, at normal fees. That is within the manual's ceiling of 2 coins, but the books allow 0.1 unless a cheat has bid.
The scenario failed in 3 of 8 runs of luck, and in none with sealed Takes, which every real bridge has.

## Cause

Where a lot hangs on a Challenge, its bid [climbs with every block](../new-seeds.md#bids-that-nobody-had-beaten), whatever kept it out.

## What to try

Excuse a block whose mempool was lost, as Releases do. But a cheat that cycles the child out might pass for that, and then a lot would be at stake to save a tenth of a coin.
