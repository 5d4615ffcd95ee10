# TB8: A deposit that was left with Ctrl-C never settles

Component: wallet
Status: fixed
Tests: `an_interrupted_deposit_is_no_news_once_its_end_is_buried_and_told`

## How it showed

In an independent test such a deposit lost to another spend. Its other coin stayed reserved, so `pay all` left it behind.

## Cause

`status` forgot settled payments only if their commands had ended.

## Fix

It marks the others as settled too. They are kept for their command's next run, and hold up nothing.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
