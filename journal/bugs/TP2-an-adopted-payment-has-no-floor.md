# TP2: A lagging node makes a payment that a restored wallet found look undone

Component: wallet
Status: fixed
Tests: `a_node_that_is_behind_the_wallets_coins_gets_no_payment_forgotten`

An independent test of [TJ3](TJ3-a-node-behind-the-funding.md)'s fix found it.

**Cause.** Only signing raised the file's floor.

**Fix.** So does taking in another copy's payment, and `status`, which covers a file from b1c5baa3 from its first run. The test was written with the fix.

The case that first showed it passes.

**Cost.** One more call in those commands.
