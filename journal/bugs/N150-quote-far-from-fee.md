# N150: Around an outage of the operators, a withdrawal's fee can be far from its quote

Status: open
Tests: none yet

## How it shows

[The check of the promises](../runs/promise-check-2027-01-b.md#again-after-the-fixes) found it, in seeds 403 and 405: 11 of 1,652 fees were over 8,000 units from the quote that came just before. A request's `fee_max` still bounds what it pays.

## Cause

Not traced. Those that were read lie where operators stop or start paying. Since the fix of [H11](H11-lone-small-escape.md) the fee steps by about 41,000 units there, so a step between a quote and its request is the likely cause.

## What to try

Hold each such quote against the state at its own height. If it was right, let the fee change by degrees, or have a quote warn of the step.
