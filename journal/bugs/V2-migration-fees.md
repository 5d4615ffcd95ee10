# V2: Migration fees that can't be planned make slow blocks, and multiply the stake target

Component: rules
Status: fixed
Tests: `two_coins_of_migration_fees_make_no_slow_block`, `nor_do_fees_that_are_too_small_for_their_migration`, `a_thousand_migration_fees_ask_for_no_more`, `cheats_with_some_200_coins_cant_keep_an_operator_with_1200_out_of_a_users_lots`

## How it showed

An independent review paid thousands of least migration fees while the next migration waited for stake outputs. Quay's blocks took up to 7 seconds,
the target rose to a hundred times the vault's lots, and the honest operator stopped buying.

## Cause

Each fee searched every group of lots again, uncharged, and asked again for the same migration's stake outputs.
The operator passed over any tree that was small beside the target, even if it could afford no other.

## Fix

- A block finds the group to migrate once, and again only after it has planned a migration. Each fee is tried against that group alone. Both are charged for the lots that they look at.
- A migration that waits for stake outputs ends the task until Keelchain's next block, so it asks once. Any other failure is that fee's own, and the next is tried.
- Fees expire in a task of their own, `ExpireMigrationFees`, so that ending the search leaves none behind.
- The operator measures a tree against its present stock, not against the target.

## Cost

One more task. While an operator lacks stake outputs, waiting fees add one migration's lots to the target in each block, where they added one for each fee, so migrations gather speed more slowly then (not measured).

## Changed tests

`two_coins_of_migration_fees_make_no_slow_block` and its control allowed each block a second of CPU. They now count the lots that the search traces as it looks at them, and allow 25,000.
The review's 7.4 s were about 3 million (derived), so that is under a tenth of a second. The workload is the same.

## Review

An independent review put the earlier search back, with the same traces. Both changed tests failed, with 2.9 million and 93,138 lots in a block, so they are stricter than the second that they allowed.
They see only what is traced. Deposits could raise the target as fees had ([N61](N61-waiting-deposits-ask-one-each.md)).

A second review read `Looks` as it was changed for N62. It now adds deposits to the lots, so the limit of 25,000 can only be harder to meet.
Deposits also count towards the floor that shows that the search is traced, but the control has too few to reach it. The tests are as strict.
