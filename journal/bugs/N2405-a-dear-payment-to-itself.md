# N2405: At over 200 times normal fees, an operator's payment to itself can pay more than the rate that has lasted

Component: rules
Status: not a bug
Tests: `seed_1000183_a_payment_to_itself_pays_no_more_than_the_rate_that_has_lasted`

About one new seed in a hundred of `--hard-times` failed with "gave its coins away". The three that we traced were each a payment that joins 64 coins, for about 0.125 coin, at 260 times normal fees. No output went to a stranger.

Most were false alarms: the books allowed such a fee only if every output was the operator's own, and these also gave Quay a stake tree. That is mended, and ten seeds of 3,000 still fail.

## Cause

The books were wrong. In seed 1000183 the payment costs 0.136 coin, which is 1.1 times the going rate of block 54. Two batches waited then, and the manual lets a payment that holds their coins bid as their Payout would.
It was mined later than they were, and the books asked only whether a batch waited as it was mined. A fee can't be lowered.

## Fix

The books also judge such a payment by the block at which it was first sent. The batch must have been made by then, which they did not check before. All four seeds of the test failed before, each by such a payment, and now pass. The operator is unchanged.
