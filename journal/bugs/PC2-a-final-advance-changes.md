# PC2: A deposit's `advanced` changes at its mint

Component: API and Rust client
Status: fixed
Tests: `what_a_lender_returns_at_the_mint_has_a_row_of_its_own`

## How it showed

An independent check of the promises had a cheaper Sweep mined after an advance. `advanced` rose by 963 units, in old rows too, and an adjustment of 963 came as well.

## Cause

`settle_advance` added the returned fee to the deposit's row.

## Fix

The row stays as it was paid, and the adjustment alone has the difference. Mending it only in the indexer would have left the proven row changing. For mints under rules 3, the history takes `advanced` from the advance's own entry, which no test covers. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

It changes Quay's rules. Rows that were archived under rules 3, and replays of their webhooks, keep the higher figure.
