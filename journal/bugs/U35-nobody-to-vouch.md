# U35: Nobody to vouch

Status: open
Tests: `operators_that_all_missed_blocks_of_an_honest_quay_are_repaid`, which is expected to fail

An operator on a lost or old disk, with nobody to vouch for it, is not repaid until its owner consents. A review found it admitted in the journal.

No fix was built. Once the missed blocks are gone, an honest state and one with a forged balance look alike to it, and `veto_off_a_forged_balance_that_is_fronted_in_quarantine_takes_no_lot` shows what claiming on the second costs. A cure needs every block kept, or proofs of execution.
