# CN8: `history.transfers` hides an indexer's gap

Component: TypeScript client
Status: fixed
Tests: `the newest transfers are not given as whole over a gap that could hold one`, `the newest transfers are proven, and listed once`, `a payment whose block every node has dropped is confirmed by an indexer's proof`

## How it showed

An independent test followed the advice for `MayHaveLandedError`. The indexer had been down with the payer, `transfers` returned an empty list, and the invoice was paid again.

## Cause

The call dropped the page's `gaps`, and any transfer that it couldn't prove.

## Fix

It throws an `IncompleteError`, which holds the proven rest, if a gap could hold one of the newest transfers, if one is unproven, or if the page is short. The web wallet shows that rest with a notice.
Before it says that a request may have landed, the client asks indexers for its proof, and the error names the request. The tests were seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

Against an indexer that began late, the call throws until the account has `limit` transfers since then.
