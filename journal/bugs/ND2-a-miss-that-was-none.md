# ND2: An operator can count one missed block too many, and bid its ceiling early

Component: operator
Status: open
Tests: `seed_7206539_a_spike_that_ends_with_a_block_counts_as_no_miss` (expected to fail)

## How it shows

In seed 7206539 of `--light --reporting`, an honest operator paid 0.53 coin for a Payout where the books allow 0.06. That is under its ceiling of one coin, and its users had one block left.

## Cause

It was traced. A Payout at the normal rate missed one block, and the next went to a storm of Challenges, during which it was not good enough. The operator then read the mempool just after that block, while its view was still on the one before.
The going rate had fallen again, so it noted that Payout as good enough for a block that had already gone. Two misses make it hurry, and one does not.

## What to try

Neither was built, since each counts fewer misses, and those are the defence against a bribe (reasoned).

- Have the mempool's answer name its tip, and count a try for that one. An operator whose view always lags by a block must still count its misses.
- Count no try for a transaction that was too cheap earlier at the same tip. A cheat could then hide misses from the operators that wait in line, with a short spike in each block.
