# K29: An operator with few coins is never repaid credit that adds up to no lot, unless its owner cashes it

Status: open
Tests: none yet

## How it shows

Reasoned. It keeps such credit while it has under 750 coins, or 500 on Quay.

## Cause

Coins leave the vault only as whole lots.

## What to try

`ferry operator cash` gets it at any time. That nothing automatic is better has yet to be shown.
