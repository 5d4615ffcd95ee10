# BC7: Sequencers that lag suspend the operators that are up to date

Component: signing
Status: fixed
Tests: `a_signer_may_have_seen_an_earlier_sweep_mined_two_blocks_before_its_coordinator`

## How it showed

In an independent test, the nodes of three sequencers and one operator stayed two blocks behind. The two sound operators were suspended in up to 14 of 36 blocks.

## Cause

Quay gives a Sweep two blocks, so it planned the deposits again before it had seen that Sweep mined. Sound signers refused, since the deposits were spent, and the coordinator's own node showed no such spend.

## Fix

That refusal is excused if the deposit has an earlier stored plan, until the coordinator has seen two more blocks. By then it has the spend too, if there is one.
Excuses moved out of the coordinator's I/O to be tested, so the test has no run from before the fix.

## Cost

A cheat can plead the same, and hold up the replacement of a Sweep for two blocks before it is accused. A deposit's first Sweep gives it no such excuse.

## Weighed, and not built

Giving every Sweep four blocks would cost the same two blocks with no cheat at all.

## The first case again

There were 7 false accusations without the fix, and none with it.
