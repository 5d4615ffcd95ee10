# PR11: The index's path went through a URL

Component: indexer and webhooks
Status: fixed
Tests: `a_path_means_what_it_does_to_the_file_system`

## How it showed

An independent test, which tried other projects' bugs on ours, gave a relay the `data_dir` `my%20data`, and one with `..` after a link. It couldn't open its index.

## Cause

The database library's own conversion to a URL leaves `%` and `/` alone. So an escape was decoded, and `..` resolved as text.

## Fix

The whole path is percent-encoded, and so reaches SQLite as it was given.

## Cost

With `..` after a link, a folder might also exist where the text led. An index that was kept there has to be moved into `data_dir`.

## What was run

The test was seen to fail without the fix. The first case was rerun on real processes: it failed before the fix, and passes.
