# N2950: Receipts that are merged while fees are high are repaid one small lot at a time

Component: operator
Status: fixed
Tests: `receipts_that_wait_out_a_spike_then_claim_small_lots_side_by_side`, `but_they_are_merged_for_a_larger_lot_if_fees_stay_high_or_coins_run_low`

## How it showed

[Repeats of `claim_storm`](../runs/repeats-under-rules-4.md) ended at blocks 170, 205 and 220 of the 260 that it may take, with one to three claims open for most of that time. An earlier run ended at 125.

## Cause

The storm holds fees at 10 to 20 times normal, where a lot of under 15 to 30 coins is not worth claiming. Having claimed the others, the honest operator found none, and merged its receipts.
A claim ties up its receipts until its Release is buried. So once fees fell, a large receipt claimed one small lot every six or seven blocks, where many receipts claim them side by side.

The long runs' records were not kept, so their length is inferred from these runs of f72f98c4, on a crowded machine:

| Merges mined | what followed | ended at block |
| ---: | --- | ---: |
| 6 | The credit just reached a full lot. The rest claimed small lots at heights 81, 87, 93 and 100. Twenty more were left, with 265 coins: about 130 blocks of such claims, had it missed that lot | 107 |
| 0 | Nineteen claims in ten blocks, and five more in the next fifteen | 132 |
| 0 | It was starved of CPU, and failed its other limits. Its last honest Claim was at height 136 | about 218 |

We guess that Bumps of late Challenges held every coin for fees in the last two, so that no Merge could be asked for.

## Fix

An operator keeps its receipts apart while only high fees keep them from a lot. It merges them anyway once one is 96 blocks old, or if its credit is over an eighth of its wallet, or it is short of coins.

In the test, twenty receipts of 10 coins wait out a spike. Without the fix, the last lot was reserved 78 blocks after fees of 15 times normal, and 89 after 1,000 times. It now takes 12 at most.

## Cost

Through lasting high fees, an operator with ample coins and small receipts is repaid up to 96 blocks later. Credit that is in one receipt for another reason still claims small lots in turn, as [BC8](BC8-middling-lots.md) accepts.

## Wrong guesses

- **Idle credit.** That is cashed, and not claimed.
- **A change between the short run's commit and the long ones'.** None touched the choice of lots, or merging.
- **That the Merges couldn't pay the storm's fees, and were mined after it.** Our first fix asked only for a Merge that could. We then sampled the going rate, which was far lower than we had assumed, and took that fix out.

## With the fix

In the whole suite at 459a22a6, `claim_storm` used 68 of its 200 blocks for draining. An independent test raised fees fifteenfold on real processes: the operator was repaid within 45 blocks of the spike, against about 90 before. Each is one run.
