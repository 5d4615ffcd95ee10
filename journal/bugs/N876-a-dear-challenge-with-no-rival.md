# N876: Where Takes need no seal, lost mempools make a Challenge dear though nobody bids against it

Component: Operator
Status: fixed
Tests: `seed_3003082_a_challenge_that_nobody_outbids_stays_cheap`

## How it shows

In seed 3003082, eight reorgs and then lost mempools keep a Challenge unmined. An honest operator pays 0.125 coin for its child, at normal fees. That is within the manual's ceiling of 2 coins, but the books allow 0.1 unless a cheat has bid.
The scenario failed in 3 of 8 runs of luck, and in none with sealed Takes, which every real bridge has.

## Cause

Where a lot hangs on a Challenge, its bid [climbs with every block](../new-seeds.md#bids-that-nobody-had-beaten), whatever kept it out.

## Why no bidding rule could fix it

The only cure is to excuse a block whose mempool was lost, as Releases do. But after that block the operator sees only that its child is gone, which is also what it sees if a cheat cycled the child out just before.
Not climbing then loses a lot, and climbing costs a tenth of a coin, within the documented ceiling. A second reader found no refutation.

## The fix

[The setting was deleted](../one-kind-of-take.md). No lot hangs on a Challenge now, so its bid stays under half a fee-reserve coin.
