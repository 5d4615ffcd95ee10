# V7: Junk advances keep withdrawals out for 44 fees a block

Component: sequencer and consensus
Status: fixed
Tests: `advances_that_are_refused_at_a_glance_hold_up_no_withdrawal`, `it_advances_no_deposit_that_earns_less_than_the_offer_costs`

## How it showed

The first independent reviews found it.
A withdrawal waited 244 of Quay's blocks, and was turned away 236 times.

## Cause

An advance uses budget for each deposit that it names, and pays one fee.

## Fix

An advance pays Quay's usual fee for each deposit that it names. Using up a block's budget now takes from 1,600 fees, with one deposit in each, to 6,500 (derived). A block of transfers takes 4,096.

Charging the budget only as far as the first refusal would not have done. The junk would still fill a block's bytes for under 400 fees, and it could name real deposits.

## Cost

A lender pays a fee for each deposit of an offer, even one that a rival beats.
An independent tester showed that it then lost 88 units on each least deposit. It now advances none that earns less than that fee, so a deposit of under about 0.0083 coin waits for its mint.

## Review

An independent tester ran a lender on real processes, before the fix and at 1c67f301. Offers of 20 and 40 deposits landed and were repaid. On 20 deposits of 0.1 coin it gained 22,000 units, where it had gained 23,900.
**On 40 of 0.001 coin it lost 3,520, where it had gained 380.** At that commit it advanced any deposit under about 0.008 coin at a loss (derived).

No flood was run. By reading, an offer of one deposit costs what it did, and the fee came with no new version of the rules, so this release can't replay an earlier block with a larger offer.

Another independent tester ran the second part, on real processes. Fast deposits of 0.001 and 0.008 coin were minted as usual, and those of 0.009 and more were advanced.
`deposit --fast` still tells the smaller ones that a lender pays after 1 confirmation, though it adds "if none does", and the users' guide doesn't give the least amount.
