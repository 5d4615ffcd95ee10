# LD5: One withdrawal that no operator can afford has Quay refuse all others

Status: open
Tests: none for what is left. For the rest, `a_withdrawal_that_nobody_can_afford_leaves_room_for_smaller_ones`, `that_room_closes_if_the_smaller_ones_go_unpaid_too`

## How it showed

In an independent test, two operators had 200 coins each, and a user withdrew 24,000. Of the next 45 withdrawals of 0.01 coin, 42 were refused for want of room, with half of the lanes free.

## Cause

Once batches are overdue, the room falls to 93 batches. The 96 that nobody could afford all counted against it, though they held nobody up: operators that are short of coins pay small withdrawals first.

## Fix

A backlog that is full only of batches that nobody has offered to pay keeps some room. What passes them may add up to half of the mean withdrawal in the cheapest such batch, and that is granted afresh whenever the queue has been batched.
If those go unpaid too, as when every operator is away, they become the cheapest such batch, and the room shrinks. It also holds with every lane taken, since a split draws on the queue.

Both tests were seen to fail first.

## Cost

For the few blocks that it takes them to be late, small withdrawals are confirmed behind a full backlog even if no operator is there. One of over half the unpaid size is still refused. A quote in that room expects 6 blocks, though one is likelier.

## Weighed, and not built

Leaving overdue batches out of the count would let in more of the very size that has just gone unpaid. A new table of exceptions would be unknown to released wallets, which read the backlog's row and refuse by themselves.
So the room is written in that row, as what its last batch has to spare.

## The first case again

One withdrawal of 45 was still refused, where 42 had been. The room falls when batches are 3 blocks old, but the first fix passed them only at 4. The tests waited 4, and so missed that block. Both now go by one rule, and the tests wait 3.

## What is left open

The first case still fails. It refused 42 small withdrawals of 45 before the fix, and 1 after its first form. A second change was meant to close that block's gap, and the one run with it, on two shared cores, refused 8. That was not traced, so the second change may have made it worse.
