# N342: `pay-csv` pays a file again once it is renamed or saved by a spreadsheet

Component: wallet service
Status: fixed
Tests: `a_file_that_is_saved_again_pays_nothing_again_and_a_doubtful_one_pays_nothing`, `every_bad_line_is_named`, `a_file_that_could_be_misread_is_refused_with_its_cause`

## How it showed

An independent review paid `payouts.csv`, and then its copy `payouts (1).csv`: every row was paid twice. So were ids `00101` once saved as `101`. Of two `coins` columns the last was paid, and an empty file succeeded.

## Cause

The journal was named after the file, and ids were compared as text.

## Fix

The journal is the account's, beside the wallet file, and ids of digits are compared without leading zeros. So ids must differ across files, and a run says how many it has seen before.

A journal in the user's home folder was weighed: a container loses that silently, while the wallet file is something that people keep. Refusing a repeated payee and amount was not chosen, since payrolls repeat both.
Capitals in ids stay refused, because a spreadsheet saves `1-2` as `02-Jan`. So is a number that it may have rounded to 15 digits.

[`ferry wallet pay-batch`](../wallet-service.md) has since replaced the script, and the tests are now its own.
