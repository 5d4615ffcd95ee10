# U42: Shedding tests were eased

Component: sequencer and consensus
Status: fixed
Tests: `nine_withdrawals_in_ten_get_in_though_they_alone_nearly_fill_the_blocks`, `while_crossings_keep_blocks_slow_only_a_few_transfers_get_in`, `a_caller_waits_no_longer_for_a_flood_from_its_own_address`, `with_the_veto_off_it_restocks_after_a_burst_that_takes_all_of_its_stock`

A review of the journal found three tests that had been eased.

| eased | now |
| --- | --- |
| Up to 10% of withdrawals may be shed, where none was | The old demand can't hold beside the promise that transfers keep a share: by the weights, blocks of 300 have room for 243 of those 250. Both tests are deterministic, and shed 5.4% and 4.4%. Their bounds are now 6% and 5% |
| The honest caller at a flood's address got a login | The caller with none is back, and waits its turn behind all 1,248. A node can't tell it from them |
| The test of restocking after a burst ran only with the veto on | It runs with the veto off too. With 5 coins left it passes. With the old half a coin it fails, so the easing hid a bug: [N2600](N2600-a-drained-operator-donates-nothing.md) |

The product didn't change, so it cost nothing.
