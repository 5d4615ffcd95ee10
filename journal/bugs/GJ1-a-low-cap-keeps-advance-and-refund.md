# GJ1: A low fee cap lets a depositor keep both an advance and a refund

Component: lender
Status: fixed
Tests: `a_deposit_whose_fee_cap_could_strand_it_is_advanced_only_once_its_sweep_is_mined`

[An independent test](../runs/independent-test-rules-5.md) paid 0.015 coin to a fast address with the 1% cap. The lender advanced it while its Sweep was unmined. Fees then stayed at ten times normal until the timeout, the cap forbade a dearer Sweep, and the depositor took the Refund too.

The caps were new, and the lender didn't look at them. It now waits for the Sweep to be mined unless the cap would pay for one at 100 times normal fees, which is also what a Challenge's stake pays.
A longer or higher spike can still cost a lender, within its limits, as it could before.
