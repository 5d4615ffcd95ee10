# BC3: After a rise in fees, small deposits pin the large one that shared their Sweep

Component: rules
Status: fixed
Tests: `a_large_deposit_outbids_the_whole_sweep_that_it_shared_and_a_middling_one_pays_none_of_that`, `smaller_deposits_outbid_it_only_once_they_have_waited_for_fees_to_fall`

## How it showed

In an independent test, 100 coins shared a Sweep with 40 least deposits, and fees went from 20 to 45 times normal. Every replacement was refused, and the deposit timed out.

## Cause

The small deposits were no longer worth sweeping, so the replacement was a fifteenth of the size. Quay thought only in rates, but RBF asks for the old transaction's whole fee.

## Fix

If a pool's rate won't pay for a stuck Sweep that was larger, its largest deposits are planned alone, at the rate that does. Each pays at most a 400th of its value for each confirmation that it has, and never over a tenth.
The others are planned at the usual rate, and get in once the old Sweep is evicted. The first test was seen to fail with "it pays 119250 of the 628238 needed".

## Cost

The large depositor pays for the bytes of the small ones: 0.0063 coin in that case, seven times its quote. If it had an advance, its lender does. A pool that is worth under ten times the stuck fee still waits for fees to fall.
Quay can't see the mempool, so it also pays this for a Sweep that was signed and never sent, but only once the going rate has passed that Sweep's.

## Weighed, and not built

Keeping the small deposits in, at the large ones' expense, needs unequal shares, and a plan's row has one. It also costs more: the new rate on every byte.
A flat tenth would take that much at the first jump in fees, though most spikes pass.

## A wrong test

The second test first failed for the wrong reason. Its blocks had room, so the stuck Sweep was simply mined.

## The first case again

The deposit timed out without the fix, and was minted in 7 blocks with it.
