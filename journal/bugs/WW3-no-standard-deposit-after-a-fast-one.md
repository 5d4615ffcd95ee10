# WW3: No standard deposit after a fast one

Component: Rules
Status: fixed
Tests: `an_empty_account_opens_both_addresses_for_nothing_and_no_replay_changes_either`

After a fast deposit, an empty account can't make a standard one in the web wallet.

An independent test of the web pages saw it in a browser.

## Cause

Turning `fast` off costs Quay's fee, so that no replay can do it, and the account has nothing to pay with. The page says so. The next deposit is then fast, for at most 0.012% more.

## What was weighed

Making that opening free would be wrong: released wallets send a free one with `fast: false` merely to keep an address open, and would turn it off unasked. It needs a request of its own.

That request was designed, and dropped. Once `fast` is off, Quay must remember the expiry of the opening that turned it on, even after the address is evicted, or a replay turns it on again ([QC10](QC10-free-opening-lands-twice.md)). The fee pays for that row. With no fee, anyone could add such rows without bound.

## What was tried

We then let an empty account turn `fast` off for nothing, by an opening that expires after the one which turned it on. The test passed. But a plain opening that had already landed, dated by a clock 30 s ahead, was admitted again after its owner chose `fast`, and would have turned that off unasked. So it was undone: a refusal that the page explains is the lesser fault.

## Fix

An address now commits to `fast`. An account has a standard address and a fast one, and opening either is free. See [an address's terms](../deposit-terms.md).
