# H6: A bribe far under the operator's ceiling keeps a withdrawal unpaid

Component: operator
Status: fixed
Tests: `so_is_one_of_40_times`, `a_bribe_far_under_the_one_coin_ceiling_is_outbid`, `and_one_just_under_the_ceiling`, `each_contest_gets_the_answer_in_the_table`

Also reported as K7.

## How it showed

Two independent reviews paid the miner 40 times the going rate against each Payout, under 0.002 coin. Nothing was paid for a day.

## Cause

The bid was a multiple of the going rate, 35 at most, and a bribe shows in no going rate.

## Fix

A second ladder hangs from `payout_fee_max_units`. The operator bids all of that after 10 missed blocks, and a quarter as much for each one fewer.
A block is missed only if a good enough spend of the baton was sealed and sent, or seen, before it, so an outage of the operator or of Quay raises no bid.
After two misses the ladder skips to the rung that reaches the ceiling in a withdrawal's last block, since a queue or a reorg may have used up the others.

## Cost

Whatever keeps a Payout out for 10 blocks, or for two just before a deadline, costs its operator up to a coin.
A bribe still holds its lane until it is outbid, so bribes against every lane at once delay the queue behind them (N56). No operator can beat a bribe over its ceiling.

## Changed tests

The simulation let a Payout cost over 0.1 coin only if the going rate forced it. It now also allows this ladder's rung, for the blocks that the books themselves saw a spend of the baton miss.

## Review

An independent review found three ways round it, each with a test. Blocks with no seal counted as missed, which cost 0.48 coin (N57, fixed). Empty batches had no second ladder (N59, fixed). Bribes against every lane made a long queue late (N56, fixed).

The first change to the simulation's check went by a batch's age, and so was weaker: it missed the planted bug `fee-ladder-without-a-ceiling`. The check now counts missed blocks, and catches that bug again in seed 8691's variations.
The patch names a direct test, `a_batch_that_waited_for_its_operators_does_not_multiply_a_spike`, which also catches it.

A second review read the check as it now stands, against that of 776e2693, and ran nothing. The old limit holds up to the eighth rung. The ninth allows 0.275 coin and the tenth a whole one, which the fix needs.
**It is looser than the fix needs** in what it takes for a missed block. The books count any spend of the baton that anyone posted, however cheap, and even if it never reached the mempool.
They also count blocks in which the operator was down, and keep the count through its restart. The operator counts only a good enough spend, while it runs. So some bids that climb too early would pass (K77).
