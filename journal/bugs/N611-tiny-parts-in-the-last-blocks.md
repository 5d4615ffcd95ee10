# N611: Two tiny partial Payouts make it cheaper to bribe a full batch late

Status: open
Tests: `bribes_and_two_tiny_parts_dont_make_a_full_batch_late_for_under_half_a_coin`

## How it showed

[The design](../partial-payouts.md#what-a-cheat-gains) derived about 0.2 coin, against 1.3 with bribes alone. The test, which is expected to fail, does it for under half a coin, and 207 of 209 are late.
It takes one operator, and miners that leave out the Payouts of the first ten blocks. Where the honest operator's node showed those bribes, it bid more, and the price was 0.68.

## Cause

A replacement must beat its rival's fee rate. So a part of 550 vbytes that pays 0.06 coin keeps out a whole Payout that would pay a coin.

## What to try

Neither was built.

- **Approve tiny parts only early.** The cheat holds one back for the last block.
- **Cap a part's fee rate.** The whole Payout can then replace it. But a poor operator's part could no longer outbid a bribe of about 0.02 coin, and Keelchain counts a bribe in a part's favour as fee.
