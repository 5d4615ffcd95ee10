# R5: A lying indexer stops the feed beside an honest one

Component: wallet service
Status: fixed
Tests: `an_indexer_that_lists_an_old_deposit_again_gives_way_to_an_honest_one`

## How it showed

A review found it by reading, and an independent test showed it. The first indexer listed an old deposit again, beside a fee of the same size.

## Cause

That list had no unproven credit, so it was taken at once. Storing it then failed, at every try.

## Fix

A list that repeats an entry is refused before one is chosen, and unproven debits count against a list. So a stretch with a fee in it is asked of every indexer.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
