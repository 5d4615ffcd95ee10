# PR8: The path of a Quay URL was dropped

Component: API and Rust client
Status: fixed
Tests: `a_client_keeps_the_path_of_a_url`, `a_slash_at_the_end_of_a_url_in_a_network_file_counts_for_nothing`

## How it showed

An independent test, which tried other projects' bugs on ours, served a relay at `http://host/quay`. The wallet said that Quay doesn't answer.

## Cause

The Rust client replaced the URL's path with the call's.

## Fix

It appends to it. The members' channel still calls the root, since it ends at the node itself.
`ferry web` had the sibling: it appended to a URL that ended in a slash, and so called `//v1`. Such slashes now go as the network file is read.

## Cost

A URL with a stray path worked by accident, and no longer does.

## What was run

Both tests were seen to fail without the fix. The first case was rerun behind nginx, and passed.
