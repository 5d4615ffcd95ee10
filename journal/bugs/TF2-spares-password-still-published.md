# TF2: A password with an unescaped sign is published

Status: open
Tests: `a_password_that_reads_as_something_else_is_noticed`, `nor_is_such_a_password_shown`

## How it showed

An independent test gave `ceremony accept` a spare node whose password was `2024#secret`. The network file had all of it.

## Cause

`ann:2024` parses as a host and a port, so the rest was kept as a fragment. A comma can likewise cut a password in two.

## What was tried

`accept` refuses a list that has an invalid URL, an `@` after a host, or a later login with no scheme. The test covers that check, but not the command. It was written with the fix, and the first case was not run again.
Such a URL that is typed into a configuration can still be shown in logs. That part was not reached.

## Cost

For `accept`, an `@` in a path must be written `%40`, and a spare with a login needs its `http://`.
