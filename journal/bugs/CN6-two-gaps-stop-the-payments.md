# CN6: Two indexers with different gaps stop `history.payments` for good

Component: TypeScript client
Status: fixed
Tests: `indexers with different gaps give every payment between them`

## How it showed

An independent test gave each of two indexers one gap. Both listed a later payment, and every call threw.

## Cause

A source was dropped at its first gap.

## Fix

[The list of payments](../proven-payments.md#whole-lists) throws only at a block that no source covers. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

None.
