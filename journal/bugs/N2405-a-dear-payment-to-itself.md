# N2405: At over 200 times normal fees, an operator's payment to itself can pay more than the rate that has lasted

Status: open
Tests: `seed_1000183_a_payment_to_itself_pays_no_more_than_the_rate_that_has_lasted` (expected to fail)

About one new seed in a hundred of `--hard-times` failed with "gave its coins away". The three that we traced were each a payment that joins 64 coins, for about 0.125 coin, at 260 times normal fees. No output went to a stranger.

Most were false alarms: the books allowed such a fee only if every output was the operator's own, and these also gave Quay a stake tree. That is mended, and ten seeds of 3,000 still fail.

In seed 1000183 the payment costs 0.136 coin. That is the going rate of its block, a quarter over what the books allow, and under the manual's ceiling of 0.5. We guess that it was raised while a batch waited, which the books check only as it is mined.
So either the operator or the books may be wrong. The other nine were not traced, and no fix was tried.
