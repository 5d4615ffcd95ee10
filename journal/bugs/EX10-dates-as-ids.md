# EX10: Dates as ids are refused only in English

Component: wallet service
Status: fixed
Tests: `an_id_that_is_a_date_in_any_language_is_refused`

## How it showed

An independent test paid ids such as `2027-01-05` and `3-1`, and paid them again as `05.01.2027` and `03-janv`.

## Cause

The check knew slashes and English months.

## Fix

No list of languages is whole, so an id that a spreadsheet could take for a date is refused at its first use. The months of five languages are refused too, for ids that were paid before.
Files with such ids stop working, and must leave out their paid rows. The first case paid those ids by `pay-batch` in its set-up, so it was rerun with the service paying them.

Its tests were not seen to fail for this cause. The case that first showed it passes.

Rerun on the programs of `f72f98c4`, from a copy in which the service pays the ids first: `pay-batch` refused the rewritten file, and nothing was paid again. A second reader found that the copy changes only the set-up.
