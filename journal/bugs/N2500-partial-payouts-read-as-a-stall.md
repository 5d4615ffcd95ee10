# N2500: Quotes said that nobody pays, while operators made partial Payouts

Component: rules
Status: fixed
Tests: `partial_payouts_show_that_operators_are_paying`

An independent tester found it by reading, and the test showed it. Quay looked only at batches that were wholly paid, so `operators_paying` stayed false in the block of a partial Payout. Those now count too. It was played only in memory.
