# TH3: `pay-batch` pays its own file of results

Component: wallet service
Status: fixed
Tests: `a_file_of_results_is_not_paid`

## How it showed

An independent test ran every CSV in a folder. Rows whose ids began with `-` were paid a second time from the results.

## Cause

Results have the columns of an input, and put an apostrophe before any cell that looks like a formula. That made a new id.

## Fix

A file of results is refused, since it also lacks the memos. So is an id that begins with an apostrophe, in case columns were copied from one. Its test was seen to fail without the fix. The case that first showed it passes.
