# K77: Some tests were loosened and never restored

Status: open
Tests: none yet

## How it shows

[Changed tests](../changed-tests.md) lists them.

## Cause

Each followed a failure.

## What to try

Make each strict again, and fix what then fails.
