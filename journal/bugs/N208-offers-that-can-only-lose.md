# N208: A lender advances from a stale tip, and pays for offers that a rogue seal has made void

Component: lender
Status: fixed
Tests: `it_sends_no_offer_from_a_tip_that_its_own_node_has_left_far_behind`, `it_sends_no_offer_after_a_rogue_seal`

## How it showed

The first reviews reasoned both, as parts of [K44](K44-small-ones.md). Neither was seen in a running lender.

## Cause

It checked that Quay's tip was on its own chain, and not how far back. After a long stall, a deposit that Quay took for new could be about to be refunded.
And it never looked for a rogue seal, after which Quay refuses every offer and keeps its fee.

## Fix

It sends nothing after a rogue seal, or while its own node is more than `burial_blocks` past Quay's tip.

## Cost

One more call to its Keelchain node whenever it has offers. The tests cover the decision, and not the process's use of it. The simulation's lenders don't make this check.
An offer that was sent just before a stall can still land after it, within the first limit if its Sweep was unmined.

## Review

An independent tester ran a lender on real processes. It still advanced after a burst of 30 blocks and after a restart of Keelchain. The two refusals were only read, and no fault was found in them.
