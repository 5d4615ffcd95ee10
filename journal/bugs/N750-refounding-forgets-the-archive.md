# N750: A refounding can't correct a crossing that ended over two hours before the halt

Component: founding and recovery
Status: open
Tests: `a_deposit_that_another_side_minted_long_before_its_halt_is_kept`, and two that are expected to fail: `a_withdrawal_that_another_side_paid_long_before_its_halt_is_charged_for` and `a_deposit_whose_lot_another_side_has_since_migrated_is_kept`

## How it shows

One side of a fork mints a deposit, and runs for 12 more blocks before it halts or sees a rogue seal. The members keep the other side. The lot moves to the new bridge, but its depositor gets nothing, and the coins are listed as owed to nobody.
Likewise such a side's older Payouts aren't charged back, so their operators are owed last. After a reorg of over 17 blocks, an undone mint falls on the bonds, and an undone withdrawal isn't returned.

## Cause

[A refounding](../refounding.md) reads only states. A crossing's row leaves for the archive `finished_blocks` after it ends, and Keelchain doesn't show whose it was.

A side now keeps its rows from its first rogue seal on. Where both sides pay withdrawals that comes within about 7 blocks, so what is left is a quiet fork, or a very deep reorg.

We were wrong that Keelchain never shows whose a crossing was. A deposit's script does, while any side has its address open. So such a deposit is [now minted](../refounding.md#the-books), if one of its Sweep's lots is unspent, or is listed by a side and was not spent before the kept state's buried block. Its test failed before.
An independent test saw one missed whose lots the other side had migrated, and a test now shows that. Following a migration back to its old lots would find it. That was not built: a Take may pay a lot's script too, and following one back would mint a second time.
An archived Payout is named by `ceremony show`, but is still charged to nobody.

## What to try

Let `ceremony state` also save the archive's leaves since the fork. Indexers hold them, and the state's peaks prove them. Until then, halt every side at once.

## Where it stands

That fix was not reached.
