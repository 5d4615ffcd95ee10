# K57: With the veto on, an operator that starts with an empty disk can veto honest claims, and absent operators hold up deposits

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

It judges a Claim without looking up how its lot was spent. The wait is the veto's price.

## What to try

Look that up first.
