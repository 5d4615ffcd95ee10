# CN10: The webhook table credits a returned fee twice

Component: API and Rust client
Status: fixed
Tests: `what_a_lender_returns_at_the_mint_has_a_row_of_its_own`

## How it showed

An independent test hid `deposit.advanced` in a gap. A receiver that followed the guide ended some hundreds of units over the balance.

## Cause

That of [PC2](PC2-a-final-advance-changes.md).

## Fix

The same. This case, run again on real processes, passes.

## Cost

As there.
