# N2406: While sequencers are replaced, repeated reorgs can make a withdrawal late

Status: open
Tests: `seed_1008941_a_withdrawal_is_paid_in_time_while_sequencers_are_replaced` (expected to fail)

Three of 1,200 new seeds of `--replacing` failed so: 1008941, 1009070 and 1009398.

We read only the ends of two traces. Both have reorgs of 4 or 5 blocks, after which the undone batches are paid one a block, oldest first. That is what happens when they share a lane.
So we guess that few lanes could be used while the others left the earlier seal. It was not confirmed, and no fix was tried.
