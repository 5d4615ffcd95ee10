# N3051: A test of the wallet raced the burial of a Sweep

Component: wallet
Status: fixed
Tests: `a_list_that_is_called_whole_has_a_deposit_that_was_minted_since_the_indexer_stopped`

An independent review read the tests for siblings of [N3050](N3050-a-test-raced-the-payout.md), and found this one. It has not been seen to fail.

The test waited for `swept` or `minted` while a timer mined, stopped the timer, and then demanded `swept`. That state lasts 2.5 s, so two slow runs of `status` would miss it.
It now mines each block itself, and its assertions are the same. The product is unchanged, so this cost nothing.

The review also named tests that need a finished row within the 6 s that Quay keeps it. None has failed, and they are unchanged.
