# U28: Donations are lost

Status: open
Tests: `a_donation_that_is_a_unit_over_its_price_counts` (expected to fail), `every_donation_counts_however_many_share_a_block`

## How it showed

In an independent test, 100 stake donations came in one block, and Quay got 64. One that is a unit over its price is lost too.

## Fix

Facts held 64 donations, and their blocks were never searched again. Full facts now leave those blocks for the next. The test was seen to fail with 768 stake outputs of 1,800, and the first case now passes on real processes.

## What is left open

A tree's Branches are derived from its size, and their signatures cover the root's value. To take any value, a tree's row and every derivation would need that value too, and one that is too low makes no tree at all.
Nor can Quay give it back, since it knows no payer. Operators pay the right price by themselves, so it takes a donation by hand.

A donation to a script that has since changed is lost too: after a sequencer's replacement, by our reading, or in [one case](N605-donation-at-the-upgrade.md) of the upgrade from rules 2. No fix was tried for these.
