# N2850: A refounding charges nobody for a withdrawal that only lost blocks held

Component: founding and recovery
Status: a limit
Tests: `a_withdrawal_that_only_lost_blocks_held_is_charged_for`, which is expected to fail

An independent test restored every member from images, and refounded the bridge once the sequencers [held back](N422-images-of-disks-drop-blocks.md). A withdrawal of 2 coins had been paid after the images. Its user kept the coins and the balance, and its operator lost them. The test here repeats that with 30.

## Cause

A Payout has its payees' scripts and amounts, and its operator's credit. It doesn't name the accounts. So if Alice or Bob had asked for that payment after the images, every disk that is left and Keelchain would be the same, and a rule that charges the right one in one run robs the other in the second.

## What was weighed

No fix was built, and nobody has tried to refute that argument.

| idea | why not |
| --- | --- |
| Charge the account whose refund key the payee's script has | Anyone can withdraw to that script. An exchange would pay for its customers' withdrawals |
| Repay the operator in full, ahead of bonds | Cheats could then be paid for Payouts on a side whose state they withhold: see [the books](../refounding.md#the-books) |
| Name the accounts in each Payout | It would work for later Payouts. It changes their txids and so Quay's rules, costs bytes for each withdrawal, and publishes on Keelchain who asked |

`ceremony show` names the Payout. Any one node's later state settles it, and so does a gift.
