# TJ9: Ids in other digits, and formulas, are paid twice

Component: wallet service
Status: fixed
Tests: `an_id_that_a_spreadsheet_takes_for_a_time_or_a_number_is_refused`

## How it showed

In an independent test, Gnumeric saved ids of full-width or Arabic digits as ASCII, and `=1+1` as `2`. Each row was paid again.

## Cause

The fix for [TH2](TH2-times-and-numbers-as-ids.md) knew only ASCII digits, and no formula.

## Fix

Any script's digits count, and an id that begins with `=` is refused. The test's cases were written with the fix. The first case was not rerun.
