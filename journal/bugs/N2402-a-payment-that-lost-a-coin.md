# N2402: An operator's payment to itself that loses one coin to a reorg holds up its other coins for 6 blocks

Component: operator
Status: fixed
Tests: `a_payment_that_loses_one_coin_to_a_reorg_holds_up_no_other`

We saw it while listing what each coin did in [N878](N878-late-batches-take-the-coins.md)'s scenario, in memory.

The operator took a payment whose coins were not all in its wallet for mined, and kept the rest out of Payouts until it would have been buried. It now drops a payment that has only some of its coins, and frees those as it does after a restart.

The test was seen to fail first, with a wait of 8 blocks. If the lost coin is mined again, the operator pays for one more small transaction.
