# TA4: Unaffordable batch keeps an old seal

Component: rules
Status: fixed
Tests: `a_batch_that_nobody_pays_leaves_the_earlier_seal_once_its_two_hours_are_over`

## How it showed

In an independent test, a batch that nobody could afford kept a replaced sequencer's seal in use. With one more sequencer down its reclaim stood still, though a quorum was up.

## Cause

Only free lanes had their batons moved to the new seal.

## Fix

Such a batch is voided once all of its users have had their 2 hours, and they are queued again for a lane that has moved. These Voids count among the 16 moves at a time. The test was seen to fail first.
Moving the users with no Void would be quicker, but works only while nobody has offered, which costs a cheat nothing.

## Cost

Those late withdrawals can't be paid for the 6 blocks in which the Void is buried. Until it is sealed, the old seal is needed, as it is for every baton just after a replacement.
