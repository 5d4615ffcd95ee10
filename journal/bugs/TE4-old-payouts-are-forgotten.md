# TE4: A month after the upgrade, a new database pays old keys again

Component: Wallet service
Status: fixed
Tests: `an_account_still_shows_its_payouts_from_before_keys_when_it_is_old_busy_or_empty`, `an_account_that_fills_all_its_runs_still_shows_its_payouts_from_before_keys`

## How it showed

An independent test paid a file under release b1c5baa3, upgraded, and paid it again from a new database 31 days later. No release had this.

## Cause

The [check for payouts with no keys](../payment-keys.md#what-version-1-of-the-database-left) reads their nonces. Nothing renews that run, and each start begins another, so Quay forgot it.

## Fix

An account keeps its last run in that range, and isn't deleted while it has one. That costs one run, and a range of one client's in Quay's rules. A mark made by the conversion was dropped, since converting a state twice must change nothing.
An account that filled all 8,192 of its runs still lost that one. Under rules 5 it is never the one to go, and counts as unexpired.

Its first test was not seen to fail. The case that first showed it passes.
