# N350: In blocks that the last release indexed, a member's history lacks its fees, bonds and bounties

Status: open
Tests: `an_index_of_the_last_release_lists_the_fees_that_sequencers_got` (expected to fail)

## How it shows

After the upgrade, the changes of a sequencer's or an operator's account add up to its balance only from the upgrade on. So do those of an account that a devnet's genesis funded.
Users' and lenders' accounts are whole.

## Cause

Adjustments come from comparing states as a block is executed. The old blocks can't be executed under the new rules.

## What to try

At the first block after the upgrade, write one adjustment for each member: its balance less the sum of its old rows. It is right only for an index with no gap.
