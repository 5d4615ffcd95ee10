# N551: In one simulated history, an honest operator paid more than the simulation's books allow

Component: rules
Status: fixed
Tests: `seed_7718_a_spike_is_paid_for_users_who_cant_wait_it_out_but_not_for_an_empty_batch`

## How it showed

Seed 7718 of `--replacing` failed with "honest operator 2 gave its coins away", on a draft in which a slandering sequencer sent its budget of work by `stage.request`. That drew dice in block 10, and so played another history.

## Cause

In that history the books were wrong. We played it again at its own commit. A storm of Challenges had the going rate at 27,000 times normal, just after a reorg of 3. The operator bid its ceiling, 0.54 coin, where the books allowed 0.07.

The batch was 3 blocks old, and the books went by that alone. But its oldest withdrawal had waited 4, and the queue needed 2 more, so all 6 blocks that a later reorg would leave were used up.
Since [N142](N142-underbidding-in-a-lasting-spike.md) an operator counts those, as its manual says, and believes a rate that has lasted 6 blocks. The books were never told.

## Fix

They now work out the manual's rule, so they are looser by just those two terms.

We had thought that no seed of today's played it. That seed's scenario under other luck failed in 12 of 34 runs.

## The operator was wrong too

With the books mended, 7 of 16 of those runs still failed. The operator paid 0.19 coin for a batch with no withdrawals, since it believed the spike for an empty batch as for any other.
Now a spike that has not lasted takes such a bid only to a sixteenth of the ceiling, as far as a queue may take a bid against bribes. The books' limit for an empty batch is unchanged.
A queue behind one may therefore have to wait out a spike of over about 800 times normal (derived).
