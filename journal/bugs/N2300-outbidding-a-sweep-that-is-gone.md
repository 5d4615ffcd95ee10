# N2300: A large deposit pays to outbid a Sweep that a reorg has undone

Component: rules
Status: fixed
Tests: `a_sweep_that_lost_a_deposit_in_a_reorg_is_outbid_only_once_it_has_kept_a_plain_one_out`

## How it showed

An independent test found it by reading. In our test, a reorg drops one payment of a Sweep of 42 while fees are high. The largest deposit then paid 628,320 units to replace a Sweep that could not be mined.

## Cause

Quay took a Sweep to be in the mempool if none of its deposits was spent, and didn't ask whether they were still mined.

## Fix

Such a Sweep is outbid only after a replacement that paid the going rate has failed. The test was seen to fail.

Our first fix never outbid it. But the lost payment may wait in the mempool with the Sweep as its child, for as long as fees are high, and the large deposit would then time out.

## Cost

In that case the deposit waits two blocks more. It still pays for nothing if the plain replacement fails for another reason, after its graphs are stored.
