# TE1: An id with leading zeros is paid by a file, and again by `--id`

Component: rules
Status: fixed
Tests: `only_the_leading_zeros_of_a_number_make_no_other_key`

## How it showed

An independent test of [payment keys](../payment-keys.md) paid `00101` both ways. No release had this.

## Cause

The clients share an account's keys, but only the service dropped a number's leading zeros.

## Fix

That is part of how a key is made from its name, in Rust and in TypeScript.

Its test was not seen to fail. The case that first showed it passes.
