# U39: A lost Refund or donation stopped the bridge for good

Component: rules
Status: fixed
Tests: `the_bridge_goes_on_without_a_donation_that_a_deep_reorg_took_for_good`, `a_quorum_can_give_up_a_lost_refund_but_no_minted_sweep`, `a_donation_that_is_given_up_leaves_quays_stock`, `a_lot_whose_stake_tree_quay_gave_up_begins_no_escape_and_is_due_a_migration`

A review found it admitted in the journal.

**Cause.** After a deep reorg Quay waited for everything that it had settled, even what backs no balance.

**Fix.** A quorum [gives those up](../resuming-after-a-reorg.md#giving-up-what-backs-no-balance) after 12 blocks, with the stake trees that they paid for. It costs a row for each Refund and donation, for 72 blocks.
The tests came with the fix, and assert that Quay waits before the votes.
