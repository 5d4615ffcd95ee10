# N31: An honest operator with ample coins may be left out of a new lot, in a run that replaces sequencers

Status: open
Tests: none that still fails. Other fixes shifted its seed, which failed at 51bd7a97

## How it showed

In one of 550 fresh seeds with `--replacing`. The operator had 20 blocks with no fault in which to buy stake outputs. Its wallet is ample, so the check is the one that ran before K75.

## Cause

Not traced.

## Review
