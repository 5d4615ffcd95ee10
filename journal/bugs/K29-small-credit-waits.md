# K29: An operator with few coins is never repaid credit that adds up to no lot, unless its owner cashes it

Status: open
Tests: `an_operator_with_700_coins_is_repaid_a_credit_of_one`

## How it shows

An operator with 700 coins fronts one, and a week later still holds only the receipt. It keeps such credit while it has under 750 coins, or 500 on Quay.

## Cause

Coins leave the vault only as whole lots.

## What to try

`ferry operator cash` gets it at any time. That nothing automatic is better has yet to be shown.
