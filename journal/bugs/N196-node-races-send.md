# N196: An operator's node takes the coins that its owner's `send` has just set aside

Component: operator
Status: fixed
Tests: `a_coin_that_the_owner_sets_aside_is_left_alone_until_the_next_block`

## How it showed

`an_operator_reads_its_books_takes_profit_and_sees_what_holds_up_its_exit` failed 4 of 10 runs on a loaded machine. Keelchain refused the payment as a replacement of the node's.

## Cause

The node took any coin that was set aside, and in no payment of its own, for left over from before a restart, and spent it at once.

## Fix

It frees only coins that were set aside when it first saw the present Keelchain tip.

## Cost

Such a coin may be idle for one more block. If a block comes between the setting aside and the sending, the node can still win, and `send` then fails as before.

## Review

An independent tester ran 8 `send`s, two at a time, beside the only running operator's node, while it paid 4 withdrawals. Each was paid once, and none failed. With no block during a restart of Keelchain, the node left a dropped payment's coins alone, 3 times of 3.
By reading, the node's other spends can still take a coin that is set aside for their fees. The fix's own test was not run.
