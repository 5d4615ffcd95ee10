# K50: Nine dishonest sequencers can have running operators front a false mint for 5 blocks

Status: open
Tests: none yet

## How it shows

Reasoned. They can also seat an attester, or eject the honest operator and take later deposits.

## Cause

An operator fronts from a state whose facts it has yet to check.

## What to try

Front only from the checked state.
