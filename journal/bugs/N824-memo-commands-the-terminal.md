# N824: A stranger's memo can rewrite a statement on the terminal

Component: wallet service
Status: fixed
Tests: `a_memo_is_neither_a_formula_nor_a_command_to_a_terminal`

## How it showed

An independent review put an escape sequence in a memo, and `ferry wallet statement` printed it raw. It was never released.

## Cause

Cells were made safe for a spreadsheet only.

## Fix

The CSV shows control characters as escapes. The JSON has the memo as it is.
