# N350: In blocks that the last release indexed, a member's history lacks its fees, bonds and bounties

Component: operating and upgrading
Status: fixed
Tests: `the_stored_bridge_keeps_its_balances_and_history_and_ends_its_open_work`

## How it shows

After the upgrade, the changes of a sequencer's or an operator's account add up to its balance only from the upgrade on. So do those of an account that a devnet's genesis funded.
Users' and lenders' accounts are whole.

## Cause

Adjustments come from comparing states as a block is executed. The old blocks can't be executed under the new rules.

## Fix

Once the index has no gap, the relay adds up every old entry, and compares each sum with the balance in the earlier release's final state. Each difference becomes one `before_upgrade` adjustment in that last block.
We first meant to do it for members alone. But anyone can earn a bounty, so it visits every account, once.
