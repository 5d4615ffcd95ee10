# PR10: A key file in age's binary form was refused

Component: node runtime
Status: fixed
Tests: `a_key_file_in_ages_binary_form_opens`

## How it showed

An independent test, which tried other projects' bugs on ours, encrypted a key anew with `age -p`. `keys show` said that it was not a key file.

## Cause

Only the armor's first line marked a file as encrypted.

## Fix

Either form's first line does. The library already read both.

## What was run

The test was seen to fail without the fix. The first case was rerun on a development build, and passed.
