# K50: Nine dishonest sequencers can have running operators front a false mint for 5 blocks

Status: open
Tests: `no_operator_fronts_a_mint_that_it_has_yet_to_check`

## How it shows

Quay makes up five blocks, and buries a Sweep that was never sent. An operator offers to front that mint's withdrawal, and finds the lie five blocks later.
They can also seat an attester, or eject the honest operator and take later deposits (reasoned).

## Cause

An operator fronts from a state whose facts it has yet to check.

## What to try

Front only from the checked state.
