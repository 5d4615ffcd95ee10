# TT2: One look at a longer, foreign chain makes the wallet call its own node behind

Component: wallet
Status: fixed
Tests: `a_longer_foreign_chain_does_not_make_the_wallets_own_node_look_behind`

An independent test of [TP2](TP2-an-adopted-payment-has-no-floor.md)'s fix ran `status --keelchain` once against another, longer chain. The wallet's floor rose, and nothing lowered it. The right node was then called behind, and an undone payment could not be cancelled.
It showed 2 times of 2, and its control passed.

**Cause.** TP2's fix let `status`, `bump` and `cancel` raise one floor for the whole wallet, by any node's height.

**Fix.** Each payment has its own floor, which only a node that has its coins raises, and which goes with it. The test is the first case on real processes, and was seen to fail. An independent test then found that the fix caused [TX4](TX4-a-released-payment-has-no-floor.md).

A longer copy of the same chain still raises a floor, since it has those coins. Nothing tells that from a node that is ahead.

**Cost.** A height for each open payment in the wallet's file. No release wrote the old field.
