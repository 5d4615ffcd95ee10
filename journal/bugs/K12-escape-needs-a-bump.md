# K12: Above 40 times normal fees no Escape starts, since no command bumps its transactions

Status: open
Tests: none yet

## How it shows

A bump by hand gets it through.

## Cause

Quay's stake branches and its Claim have fixed fees.

## What to try

Have `wallet reclaim --from-vault` bump them.
