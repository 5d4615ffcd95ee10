# TB6: `pay-batch` pays 2 coins for an unquoted `2,500`

Component: wallet service
Status: fixed
Tests: `a_file_that_could_be_misread_is_refused_with_its_cause`

## How it showed

An independent test paid such a row with an empty memo. The memo became `500`.

## Cause

Extra cells were allowed if they were empty.

## Fix

A row with an extra cell is refused if digits follow its amount. A row that also leaves out its last, empty cell can't be told from one with a memo of digits.

Its tests were not seen to fail for this cause. The case that first showed it passes.
