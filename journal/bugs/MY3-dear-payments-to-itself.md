# MY3: An operator's payment to itself can cost more than the simulation's books allow

Component: operator
Status: fixed
Tests: `seed_7104045_a_spike_makes_no_payment_to_itself_dear_for_the_sake_of_its_outputs`

Two new seeds with `--reporting` failed with "gave its coins away". No output went to a stranger, and both fees were under the operator's own limit of 0.5 coin. They had different causes.

**Seed 7104045: the operator.** A reorg undid a payment with 24 outputs during a storm of claims. A batch waited for its coin, so it bid as that Payout would have, and paid 0.16 coin. We had guessed that it outbid its own children.
It gave up its outputs only above 0.5 coin. It now does so above 0.09, if that halves the fee. With no outputs that bid costs 0.016.

**Seed 7100304, of `--hard-times`: the books.** A payment of 3,947 vbytes fell behind fees of 250 times normal while a batch waited, and its operator restarted. The replacement had 3,216 vbytes, and by the mempool's rules had to pay all of the first one's fee, 0.10 coin.
The books priced it by its own size. They [now](../changed-tests.md) go by the largest that it evicts.
