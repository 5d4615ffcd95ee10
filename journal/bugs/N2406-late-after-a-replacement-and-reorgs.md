# N2406: While sequencers are replaced, repeated reorgs can make a withdrawal late

Status: open
Tests: `seed_1008941_a_withdrawal_is_paid_in_time_while_sequencers_are_replaced` (expected to fail)

Three of 1,200 new seeds of `--replacing` failed so: 1008941, 1009070 and 1009398.

We read only the ends of two traces. Both have reorgs of 4 or 5 blocks, after which the undone batches are paid one a block, oldest first. That is what happens when they share a lane.
So we guess that few lanes could be used while the others left the earlier seal. It was not confirmed, and no fix was tried.

A second reading of the same seeds found no cause either. It first blamed the rule in `move_batons` that voids a late batch under an earlier seal, but that waits 12 blocks, and the withdrawal of 1008941 was 9 old.
1009398 has four deep reorgs within 11 blocks, and may be [K17](K17-no-block-survives.md). 1009070 looks like [N878](N878-late-batches-take-the-coins.md): it fails with no reorg or replacement, and passes with the veto off or twice the wallet.
