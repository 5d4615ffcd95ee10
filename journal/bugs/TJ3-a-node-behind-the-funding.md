# TJ3: Through a node that is behind a wallet's funding, a mined payment looks undone

Component: wallet
Status: fixed
Tests: `a_node_that_is_behind_the_wallets_coins_gets_no_payment_forgotten`

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. The wallet called the id unpaid, `cancel` forgot the payment, and the advice was to use another id.

**Cause.** A coin whose transaction the node lacks counted as undone. The wallet kept no floor for Keelchain's height.

**Fix.** The file keeps the height at which it last signed a payment. Through a node below that, a payment with no coins is `unknown`, and is neither forgotten nor replaced. A reorg never lowers the tip, so one that really undid the coins is still told. The test was written with the fix.

TypeScript forgets nothing in that case, and calls nothing final.

The case that first showed it passes, with its search for the old message brought up to date.

**Cost.** One more call for each payment, and a field in the wallet's file.
