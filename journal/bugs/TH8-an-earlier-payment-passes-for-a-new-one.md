# TH8: Through a lagging node, an earlier payment passes for a new one

Component: wallet
Status: fixed
Tests: `a_payment_through_a_node_that_lacks_an_equal_buried_one_is_not_taken_for_that`

## How it showed

An independent test paid January's rent, and then February's through a node that lacked January's block. The wallet signed the same transaction, and called both ids paid.

## Cause

The wallet forgot buried payments, and took any transaction with the same coins and payee for a version of its own.

## Fix

It remembers the txids of its last 1,000 buried payments, signs none of them again, and takes none for a version. Nor does it take one with another id's marker. The second payment is then reported as never made, and its id pays when it is run again. Asking for another id would be unsafe, since no marker has closed this one.

The first try only gave the new payment a txid of its own. Its test passed, but the first case still showed, since January's transaction counted as a replacement by another program. The test now goes on to the end.
Its first and last steps were seen to fail without their fixes. In the first case, February is no longer called paid by January's transaction.
