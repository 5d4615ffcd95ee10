# V8: A valid block of transfers can write 151 MB

Component: rules
Status: fixed
Tests: `no_valid_block_of_transfers_writes_ten_times_the_largest_block`

## How it showed

The first independent reviews found it.
It needs accounts with many gaps in their nonces, which cost about 17 coins once.

## Cause

Such a row is large, is written whole, and a transfer is charged no budget.

## Fix

A block has a budget of 3 million runs of nonces, about 30 MB. An account with over 64 runs is charged to it once, when a paying request first writes it as sender or receiver.
The budget is apart from the others, so it never keeps out a duty, a reclaim, or a request between smaller accounts.

## Cost

A block takes about 730 transfers between the largest accounts, if no two share one. A flood of those so drains in more blocks than one of plain transfers, though each block is quicker than it was.
A request that writes a large account may wait behind such a flood. Accounts that mints and advances credit are not charged: each of those takes a real deposit.

## Review

An independent tester had two accounts pay each other 1,200 times with gaps between their nonces, on real processes at 1c67f301. Every transfer landed, and the balances were right.
That doesn't use up the budget. The rest was only read, and no fault was found: a leader passes over a request that is over the budget, and goes on to the next.
