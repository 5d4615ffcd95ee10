# N133: `ferry relay` doesn't start under `ferry devnet --exec`

Component: wallet
Status: fixed
Tests: `a_relay_starts_under_exec`

## How it showed

A developer found it, while fixing other bugs. The relay refused its configuration for an unknown field `url`.

## Cause

The devnet exported `FERRY_RELAY_URL`, and a relay reads every `FERRY_RELAY_` variable as a setting.

## Fix

The variable is `FERRY_DEVNET_RELAY_URL`.

## Cost

A script that read the old name must change.

## Review

An independent tester started a relay under `ferry devnet --exec`, and it became ready. The old name is left only in the changelog and the bug's entry.
