# TK1: Joins at high fees drain the escape lane's baton, and a large withdrawal then waits for good

Component: rules
Status: fixed
Tests: `joins_at_high_fees_leave_the_baton_enough_to_go_on_once_fees_fall`, `a_join_whose_highest_bid_is_left_out_is_mined_once_fees_fall`, `a_void_whose_highest_bid_is_left_out_is_mined_once_fees_fall`

## How it showed

An independent test attacked [BC1's fix](BC1-escape-of-small-lots.md). Miners were paid to leave out each join's first two bids, at 30 times normal fees. The withdrawal was still waiting after 100 blocks of normal fees.

## Two causes

1. Joins could spend down to a fixed floor. We had counted on the withdrawal's fee to refill the baton, but that comes only after the last join.
2. Sequencers sent only a batch's best-paying attempt. Once that cost all that it might, none could replace it, and a bribe against its txid held the lane for good. The cheaper attempts that Quay approved after fees fell were never sent.

The first cure exposed the second: with less to spend, the second join's second bid was already its highest. The trace of the first case showed that. Voids had the same fault, so one bribe could hold an ordinary reclaim for good.

## Fix

A join may cost a quarter of what the baton holds. So it leaves three times its own price, which at lower fees pays for many more.

Sequencers also send the attempt that Quay would approve at today's rate, if that is another. A mempool keeps whichever is worth more to a miner. That changes no rule, and the wallet already bumps only the dearest of rival Voids.

Each test was seen to fail first. The first case is now paid 21 blocks after fees fall.

## Cost

One more seal a block for such a batch. At fees that stay high, joins still stop until they fall: from about 70 times normal with a full baton and 4 sequencers (derived).
A cheat that bribes against every attempt that is sent is [U22](U22-a-cheat-delays-a-reclaim.md).
