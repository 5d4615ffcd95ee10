# K25: A deposit that a reorg keeps out for two days pays its depositor twice, at its lender's cost

Status: open
Tests: none yet

## How it shows

The depositor keeps the advance, and is minted again when the deposit returns.

## Cause

`forget_if_abandoned` drops the row with its advance.

## What to try

Never forget a row that has an advance.
