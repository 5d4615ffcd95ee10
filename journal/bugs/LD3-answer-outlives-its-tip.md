# LD3: A node that is slow while it catches up turns an operator against Quay

Component: operator
Status: fixed
Tests: `a_lagging_nodes_word_that_a_lot_is_unspent_says_nothing_of_later_blocks`

## How it showed

An independent test found it. In 2 runs of 12, an operator whose node was catching up saved a false `quay_untrusted`.

## Cause

A fact about a Take connector has its lot asked about too. The node rightly said that the lot was unspent so far, and that answer was used for the lot's later spend.

## Fix

An answer is dropped once the view has moved on past its block. See [the design](../answers-and-branches.md), which has the cost.

The test was seen to fail with that check taken out. It plays the race's order of events, with a Challenge for the Veto. The first case was rerun once and did not reach the race, so that shows nothing.
