# OT7: After a deep reorg, new lots could be claimed by nobody

Component: operator
Status: fixed
Tests: `an_operator_is_repaid_from_a_lot_whose_stake_output_a_deep_reorg_took`, `a_tree_that_is_mined_again_after_it_was_given_up_returns_to_the_wallet`

## How it showed

An independent test of the operators' tools let a reorg of 8 take the payments for operators' stake trees, and emptied the mempool. The bridge resumed and called itself well. Both operators fronted 100 coins, and none of six lots could repay them.

## Cause

A registered tree stayed in stock for good. New lots got its outputs, so their operator couldn't claim them, and Quay refused a Redeem because it thought that they could.

## Fix

Sequencers send the lost roots again, with all else that the reorg took. That fails if the operator has spent the same coins since, or no node has the orphaned blocks. So an operator also gives up a tree that stays missing for 6 blocks, by a new request.
The tree leaves its stock, and its lots can be redeemed. If the root is mined after all, the operator spends it back to its wallet. The first test was seen to fail with the operator's part taken out.

Adding the roots to `settled` would have been less code. But a root needs no proof, so one cheat's imaginary tree would then have kept the bridge stopped for good.

Our first form walked over the lots in every block, which the test of idle operators in a large vault caught. It now costs an operator one walk at its start and after a deep reorg, and Quay one row for each lost tree. With the veto on there is no Redeem, so a lot that was made in those 6 blocks stays closed to that operator, as in [H1](H1-left-out-of-lots.md).

The first case was later rerun on a release build of da0c9fd5, and passed.
