# PR6: A missing cookie file shut out the spare Keelchain node

Component: node runtime
Status: fixed
Tests: `a_missing_cookie_file_shuts_out_no_node_that_needs_none`

## How it showed

An independent test, which tried other projects' bugs on ours, stopped a watcher's first node, which removed its cookie file. The watcher never moved to the spare, whose password was in its URL.

## Cause

Every loopback URL got the cookie, and a call failed unsent if the file couldn't be read.

## Fix

A URL with a login of its own gets no cookie. That alone would have left out a spare that needs no login, so a call is also sent when the file is missing. The file's error is reported if the node then answers 401.

## What was run

The test was seen to fail without the fix. The first case was rerun on a development build, and passed.
