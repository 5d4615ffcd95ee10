# O10: An operator spends a coinbase's output before it is mature

Component: operator
Status: fixed
Tests: `a_coinbase_output_enters_the_wallet_only_once_it_is_mature`

## How it showed

By reading, in an independent review. The simulated miner can't choose whom it pays, so no run has shown it, and the test is of the filter alone.

## Cause

A scan's answer says which outputs are a coinbase's, and the client dropped that. Keelchain would refuse whatever such a coin funded, for 100 blocks.

## Fix

The operator leaves those outputs out of a scan until they are mature.

## Cost

It finds them only at a later scan, after a reorg or a restart.

## Review

An independent review read the other way into the wallet. The view leaves out every coinbase, so the scan was the only gap.
