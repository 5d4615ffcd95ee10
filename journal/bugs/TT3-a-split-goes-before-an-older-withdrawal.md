# TT3: A poor operator pays its own split before an older withdrawal

Status: open
Tests: none

An independent test of [N878](N878-late-batches-take-the-coins.md)'s partial cure gave an operator just enough for every withdrawal with a deadline. It paid its own split of new ones first, so an older one took 13 blocks, where it took 12 before.
It showed 2 times of 2, and its control passed.

By reading, `is_swamped` in `split_first` skips the look for an older batch that the operator can afford. It is [TQ3](TQ3-a-cut-in-the-last-block.md)'s fault, by a split.

That cure stays, since it took `thin-operators` from 87 violations to 7. No fix has been tried.
