# U28: Donations are lost

Component: Rules
Status: fixed
Tests: `a_donation_that_is_under_the_least_price_counts`, `a_lot_escapes_by_a_tree_of_one_stake_output_and_that_makes_no_new_donation`, `a_donation_that_is_buried_after_a_sequencers_replacement_counts`, `a_lot_escapes_by_a_tree_that_was_donated_to_an_earlier_committee`, `late_donations_count_however_many_share_a_block_and_are_a_last_resort`, `a_donation_counts_after_two_replacements_with_no_tree_between_them`, `stored_facts_that_end_before_the_newer_lists_still_decode`, `every_donation_counts_however_many_share_a_block`, `a_donation_that_is_a_unit_over_its_price_counts`, `a_donation_of_any_value_gives_all_that_it_pays_for`, `a_lot_escapes_by_an_overpaid_tree_whose_inner_nodes_are_no_new_donations`

Both cases that showed it are fixed. So are a donation that a sequencer's replacement overtakes, and one under the price of 12 stake outputs.

## How it showed

In an independent test, 100 stake donations came in one block, and Quay got 64. One that was a unit over its price was lost too.

## Fixes

Facts held 64 donations, and their blocks were never searched again. Full facts now leave those blocks for the next. The test was seen to fail with 768 stake outputs of 1,800, and the first case passes on real processes.

A payment of any value now buys the largest tree that it covers. What is over, which is about one stake output's price at most, adds to the first Branch's fee.
We had thought that every derivation would need the root's value. But a txid doesn't commit to its inputs' values, so only those who seal that Branch need it, and watchers' rows are unchanged. The tests were seen to fail, and that first case passes on real processes too.

Branches pay the same script, and were told from donations by their values alone. They always take a script path, so a transaction that takes one still counts only at a listed price.

## A donation to an earlier committee

One that was buried after a sequencer's replacement paid the old script, which nobody searched for. Prices are the same under both scripts, so facts must say which was paid, and we had thought that stored blocks forbade that.
But a list can be added at the end of the facts, and left out when it is empty, so every stored block reads as before. Quay now searches the script of every committee whose seal it can still make.

Trees are numbered with no gaps, and a tree's committee followed from its number. So `late_trees` names the roster of each late one. Such a tree is a last resort, like the rest of that committee's stock.
Moving the boundary instead, as [N605](N605-donation-at-the-upgrade.md) does, would have lost a donation that was mined after the new committee's first.

Its test had been expected to fail, with 0 stake outputs, and now passes. The other new tests came with the fix. It has not run on real processes.

It costs a table, and one more look-up in each newly buried block for each such committee. The operator's count of what Quay has been given leaves late trees out.

## A donation under the price of 12

It made no tree, so up to 0.22 coin was lost. On real processes, 100 payments that were each one unit short gave Quay nothing for 22 coins.

A tree may now have a single stake output. We had kept the least price because it bounds the rows that Quay keeps for good. A row now costs 0.02 coin, all of which buys a stake output that a lot will use, and that is bound enough.
The first test had been expected to fail, with 0 stake outputs.

## What no rule can save

These are payments to a wrong address, and no program of ours makes one.

- **Less than one stake output's price.** There is nothing to buy with it, and Quay knows no payer to return it to.
- **A payment to a committee whose seal can no longer be made.** Nobody can spend it. [One case](N605-donation-at-the-upgrade.md) of the upgrade from rules 2 is like that too.

Operators no longer donate: they are [repaid out of fees](../stakes-from-fees.md).
