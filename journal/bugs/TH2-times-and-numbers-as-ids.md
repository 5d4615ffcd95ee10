# TH2: Ids that a spreadsheet saves as times or numbers are paid twice

Component: wallet service
Status: fixed
Tests: `an_id_that_a_spreadsheet_takes_for_a_time_or_a_number_is_refused`

## How it showed

An independent test paid a file, saved it in Gnumeric, and ran it a day later. `1042:1` had become `1042:01:00`, `12E3` had become `12000`, and `(77)` had become `-77`. Each was paid again.

## Cause

The fix for [EX10](EX10-dates-as-ids.md) knew no time of day, and a number had to have a point, a comma or a plus.

## Fix

Times, exponents, signs, brackets, currencies and truth values are refused at their first use. Allowing only ids that start with a letter would be simpler, but would refuse most UUIDs. Files with such ids must leave out their paid rows. Its test was seen to fail without the fix. The case that first showed it passes.
