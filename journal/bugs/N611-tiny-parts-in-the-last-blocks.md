# N611: Two tiny partial Payouts make it cheaper to bribe a full batch late

Component: operator
Status: fixed
Tests: `bribes_and_two_tiny_parts_dont_make_a_full_batch_late_for_under_half_a_coin`, `a_part_is_as_large_as_the_whole_so_its_fee_rate_costs_as_much`

## How it showed

[The design](../partial-payouts.md#what-a-cheat-gains) derived about 0.2 coin, against 1.3 with bribes alone. The test did it for under half a coin, and 207 of 209 were late.
It takes one operator, and miners that leave out the Payouts of the first ten blocks. Where the honest operator's node showed those bribes, it bid more, and the price was 0.68.

## Cause

A replacement must beat its rival's fee rate. So a part of 550 vbytes that pays 0.06 coin keeps out a whole Payout that would pay a coin.

## Fix

[A part is as large as the whole](../partial-payouts.md#a-part-is-as-large-as-the-whole).
