# LD8: With slow blocks, one block's lag at the only live operator stops every deposit

Component: signing
Status: fixed
Tests: `signers_that_stay_two_blocks_behind_sign_for_a_deposit_as_soon_as_they_see_it`, `only_the_last_operator_is_awaited_for_as_long_as_it_may_lack_the_deposit`

## How it showed

In an independent test, a deposit was still `signing` after 24 blocks, and the one live operator had been accused 50 times.

## Cause

That of [BC5](BC5-lag-stops-deposits.md). Besides, the substitutes answered at once, so the operator was accused when the wait for lag ran out. It returned a block later, to a plan at a newer block.

## Fix

BC5's. And an operator that no plan could do without isn't accused for lag while the plan has a deposit in the two newest blocks. Accusing it would also end the plans that it can sign.
The first test was seen to fail. The second was written with the rule, whose place in the code is new.

## Cost

Those plans lapse, which puts their coordinators in cooldown and narrows the signing window. A cheat that is the last unsuspended operator can hold a deposit for two blocks before the others are recalled.

## The first case again

Without the fix there were 50 accusations and no Sweep. With it there was no accusation, and a Sweep in 2 blocks.
