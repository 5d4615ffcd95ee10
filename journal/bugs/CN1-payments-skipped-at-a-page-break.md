# CN1: `history.payments` skips payments at a page break

Component: TypeScript client
Status: fixed
Tests: `a block isn't ended by a page from an indexer that lacks it`

## How it showed

An independent test put two honest indexers, one 3 s behind, at one URL. A shop never got 102 of 301 payments.

## Cause

An empty last page was taken for the end of the block in hand, whatever blocks that page was drawn from.

## Fix

[The list of payments](../proven-payments.md#whole-lists) moves only over blocks that a page covers, and asks for each next page from the block in hand or later. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

A lagging indexer is waited for, for about 5 s a page.
