# MO1: An attester that comes back from an outage drops its whole state, and then downloads it again

Component: operator
Status: fixed
Tests: `one_that_comes_back_keeps_its_whole_state_while_quay_still_lists_it`

## How it showed

In `as-deployed`, the region with the three operators on duty lost power. Operator 0 came back with its whole state, turned light once it had caught up, and 4 s later began to download a checkpoint of five million wallets.

## Cause

The rota skips an operator that Quay has listed as unavailable for a block. A node that has just caught up is still listed, so it found itself off duty. Once the list was cleared it was on duty again, with nothing to attest from, and its substitutes counted down to leaving.

## Fix

A full operator stays full while Quay lists it. A light one is unchanged.
