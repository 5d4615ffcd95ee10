# N2404: Three blocks behind, an operator keeps its coin for a cut that it never sends

Component: operator
Status: fixed
Tests: `one_coin_three_blocks_behind_goes_on_paying_a_backlog`

An independent test ran [TK2](TK2-cuts-behind-a-lagging-node.md)'s case with three blocks' lag, one more than is promised, and withdrawals were late. In our run of it the operator paid nothing for 11 blocks.

So far behind, an operator goes on paying but sends no payment to itself. It still planned those that go before Payouts, and kept their coins. It now plans none. The test was seen to fail first: nothing was paid.

The slowest withdrawal of that case now takes 12 blocks, in one run. The cost is that one coin then pays one batch a block, so a backlog can still be late at that lag, while `keelchain_behind` is raised.
