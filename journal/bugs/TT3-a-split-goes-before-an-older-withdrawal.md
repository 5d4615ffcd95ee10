# TT3: A poor operator pays its own split before an older withdrawal

Component: operator
Status: fixed
Tests: `a_swamped_operator_pays_a_withdrawal_in_its_last_block_before_a_split_of_newer_ones`

An independent test of [N878](N878-late-batches-take-the-coins.md)'s partial cure gave an operator just enough for every withdrawal with a deadline. It paid its own split of new ones first, so an older one took 13 blocks, where it took 12 before.
It showed 2 times of 2, and its control passed.

`is_swamped` in `split_first` skipped the look for an older batch that the operator can afford. It is [TQ3](TQ3-a-cut-in-the-last-block.md)'s fault, by a split.

## Fix

An operator no longer counts as swamped while the batches that it can afford have no block to spare, at one a block. The rule is in `is_swamped` itself, since that also makes it wait before a race, and a split could then still take the coin.

The test was seen to fail first, with 13 blocks. The script that first showed it was not kept, so it was not rerun. Nor was `thin-operators`, whose gain this may lessen: near a deadline, poor operators race for a small batch again.
