# K34: In an overload, forged requests use up the few places that are left

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

A request is admitted before its signature is checked.

## What to try

Charge only requests that verify.
