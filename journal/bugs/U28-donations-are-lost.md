# U28: Donations are lost

Status: open
Tests: `a_donation_that_is_buried_after_a_sequencers_replacement_counts` (expected to fail), `every_donation_counts_however_many_share_a_block`, `a_donation_that_is_a_unit_over_its_price_counts`, `a_donation_of_any_value_gives_all_that_it_pays_for`, `a_lot_escapes_by_an_overpaid_tree_whose_inner_nodes_are_no_new_donations`

Both cases that showed it are fixed.

## How it showed

In an independent test, 100 stake donations came in one block, and Quay got 64. One that was a unit over its price was lost too.

## Fixes

Facts held 64 donations, and their blocks were never searched again. Full facts now leave those blocks for the next. The test was seen to fail with 768 stake outputs of 1,800, and the first case passes on real processes.

A payment of any value now buys the largest tree that it covers, from 12 stake outputs. What is over, which is about one stake output's price at most, adds to the first Branch's fee.
We had thought that every derivation would need the root's value. But a txid doesn't commit to its inputs' values, so only those who seal that Branch need it, and watchers' rows are unchanged. The tests were seen to fail, and that first case passes on real processes too.

Branches pay the same script, and were told from donations by their values alone. They always take a script path, so a transaction that takes one still counts only at a listed price.

## What is left open

- **A donation that is buried after a sequencer's replacement** pays the old script, as does [one case](N605-donation-at-the-upgrade.md) of the upgrade from rules 2.
  Its tree would join a stock that the replacement has just made a last resort, so operators donate afresh either way, and no donation is ever repaid.
  We designed two cures and built neither. Facts name a donation's coin and not its script, prices are the same under both, and stored blocks fix that layout.
  Going by the replacement's height misses a donation that was in the mempool. A second search of each block, with facts of its own, would get them all, for an extra Quay block in each of Keelchain's.
- **A payment under the price of 12** makes no tree, and Quay knows no payer to return it to.
