# H6: A bribe far under the operator's ceiling keeps a withdrawal unpaid

Status: fixed
Tests: `so_is_one_of_40_times`, `a_bribe_far_under_the_one_coin_ceiling_is_outbid`, `and_one_just_under_the_ceiling`, `each_contest_gets_the_answer_in_the_table`

Also reported as K7.

## How it showed

Two independent reviews paid the miner 40 times the going rate against each Payout, under 0.002 coin. Nothing was paid for a day.

## Cause

The bid was a multiple of the going rate, 35 at most, and a bribe shows in no going rate.

## Fix

A second ladder hangs from `payout_fee_max_units`. The operator bids all of that after 10 missed blocks, and a quarter as much for each one fewer.
A block is missed only if a good enough spend of the baton was sent or seen before it, so an outage of the operator or of Quay raises no bid.
After two misses the ladder skips to the rung that reaches the ceiling in a withdrawal's last block, since a queue or a reorg may have used up the others.

## Cost

Whatever keeps a Payout out for 10 blocks, or for two just before a deadline, costs its operator up to a coin. That includes sequencers that approve offers and give no seal.
A bribe still holds its lane until it is outbid, so bribes against every lane at once delay the queue behind them. No operator can beat a bribe over its ceiling.

## Changed tests

The simulation let a Payout cost over 0.1 coin only if the going rate forced it. It now also allows this ladder's rung for the age of the batch's oldest withdrawal, once the batch is two blocks old.

**That check is weaker for batches that are late.** With the planted bug `fee-ladder-without-a-ceiling`, the variations of seed 8691 pay 0.14 to 0.49 coin for batches of 8 to 11 blocks, which the new rule allows.
That patch now names the table of bids. The simulation would be as strict as before if it counted the blocks that a Payout really missed.

## Review
