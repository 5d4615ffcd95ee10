# TD6: A free opening from under rules 3 can still land twice

Status: open
Tests: none yet

## How it showed

An independent test repeated [QC10](QC10-free-opening-lands-twice.md) with an opening that was executed before the upgrade. It ends 30 days after an upgrade, when the last such request expires.

## Cause

The conversion leaves `fast_openings` empty, as the old state doesn't say when its openings expire.

## What to try

It was not reached. The conversion could give every fast address a row that expires 30 days after the halt.
