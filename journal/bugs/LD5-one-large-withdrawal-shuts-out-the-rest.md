# LD5: One withdrawal that no operator can afford has Quay refuse all others

Component: rules
Status: fixed
Tests: `that_room_stays_when_a_block_comes_between_a_split_and_its_offer`, `a_withdrawal_that_nobody_can_afford_leaves_room_for_smaller_ones`, `that_room_closes_if_the_smaller_ones_go_unpaid_too`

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

## The rest of it

The first case still refused 8 in one run. Two more runs, which printed each block, refused single withdrawals in the middle of a steady stream, while the ones before them were being paid in 2 blocks. So the gap in the third block had been a wrong guess.

An operator that can afford no late batch splits one to get at the queue, and a split's batch is backdated by 3 blocks. If a Keelchain block came between the split and its offer, Quay found 0.01 coin that was 4 blocks old with no offer, and shrank the room to half of that.
An operator looks for a split whenever its own node has a new block, which is just before Quay has. A batch that was split off for an operator now has its 3 blocks from the split. The first test plays that order, and was seen to fail. The first case now refuses none of 45.

A cheat that splits in every block can thus keep the room for small withdrawals open while nobody pays, until such batches fill the backlog.
