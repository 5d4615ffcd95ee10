# Failing rosters

## The problem

An old address may be under cheats' keys alone, or under a seal that one sequencer can deny. Its Sweeps then fail with nobody to blame, and take with them whoever shares the pool or the queue.
The first cures priced a way out: 0.25 coin bought a halving ([K23](bugs/K23-deposit-delayed.md)), or one more prompt plan ([N60](bugs/N60-old-address-waits-behind-bait.md)). Smaller deposits were left to their Refunds.

## The options

| option | why, or why not |
| --- | --- |
| Excuse every pool's first plans | Tried before. 39 least deposits under 39 rosters then buy 39 places in the window. |
| Never pool two old rosters together | Each small pool raises the least value of the next eightfold, so bait under many rosters would use that allowance up, against deposits to present addresses too (reasoned). |
| A quota of retries for each roster in each block | A pool that gives way is held until the next block, where the oldest bait is first again. The quota is never reached (reasoned). |
| Blame a roster for every failed plan that it was in | A stranger pays both the bad roster and the victim's, and gets the victim's blamed. |
| **Blame it only for plans that held nothing else** | Chosen. |

## The design

A roster is *failing* while Quay keeps more given-up plans of that roster alone, at twice the going rate, than there can be cheating coordinators. That needs no new row, and ends by itself when those deposits are spent.

- New deposits to failing rosters pool only with each other, so nobody else has a failed plan on their account.
- The half of the window that failed pools shared is now two quarters: one for failing rosters, and one for pools that may only have had bad company.
- Any failed pool of one old roster is halved. The back half needs stake outputs of its own, so a failing roster gets one such pool of under 0.25 coin a block.

| in memory, with production's timeouts | before | after |
| --- | ---: | ---: |
| 0.1 coin to an old address, behind 60 blocks of bait | 292 blocks | 6 |
| 0.1 coin, pooled with a parked deposit of its own roster | not minted in 24 blocks | minted |

## What is left

A deposit to the failing roster itself waits its turn among that roster's pools. Either its seal can't be had, and it could not be swept anyway, or cheats hold all of its keys, and could steal it.
Value still excuses up to six plans, since a long jam of fees can make an honest roster look failing.
