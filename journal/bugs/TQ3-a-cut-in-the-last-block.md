# TQ3: An operator cuts its only coin in the last block in which it could pay a withdrawal in time

Component: operator
Status: fixed
Tests: `one_coin_that_returns_in_a_withdrawals_last_block_pays_it_before_it_is_cut`

An independent test attacked the even cut that [N878](N878-late-batches-take-the-coins.md) had widened. A lone operator with one UTXO came back after 11 blocks, and the oldest of three withdrawals took 13, where it had taken 12.

The cut looked at no deadline. We had thought of that case, and wrongly taken it for a fair trade. The even cut now waits while a waiting batch has a withdrawal in its last block. A cut to fit doesn't, since four or more batches wait for that.

The test was seen to fail first, and the first case now takes 12 blocks. The fix costs nothing that we know of.
