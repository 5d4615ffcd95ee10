# K34: In an overload, forged requests use up the few places that are left

Status: open
Tests: `in_an_overload_a_forged_request_takes_no_honest_ones_place`

## How it shows

In the test, an overloaded sequencer takes an honest transfer, but turns it away if one forged request came just before.

## Cause

A request is admitted before its signature is checked.

## What to try

Charge only requests that verify.
