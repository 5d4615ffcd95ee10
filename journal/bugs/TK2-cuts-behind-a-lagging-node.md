# TK2: After a pause, a one-coin operator behind a lagging node cuts its coin again and again

Component: operator
Status: fixed
Tests: `one_coin_behind_a_node_that_lags_works_off_what_three_pauses_leave`

An independent test attacked [TF4's fix](TF4-one-coin-and-one-blocks-lag.md), with two blocks' lag and three pauses of 4 blocks. The slowest withdrawal took 21 blocks, and 10 before that fix.

The fix had deleted the even cut. So each backlog had the only coin cut to fit, and its pieces stood idle for the lag, which built the next backlog. The even cut is restored, and the first case then had a slowest wait of 9 blocks.

The test plays that case in memory. With the even cut taken out, its slowest withdrawal took 26 blocks. Since [N878](N878-late-batches-take-the-coins.md) that cut no longer depends on lag.
