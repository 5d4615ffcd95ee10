# PR4: Rust programs couldn't reach Quay through a plain proxy

Component: API and Rust client
Status: fixed
Tests: `a_client_reads_through_a_proxy_that_speaks_only_http_1`, `a_proxy_is_told_not_to_hold_a_stream_back`

## How it showed

An independent test, which tried other projects' bugs on ours, put a default nginx before a relay. The wallet said that Quay doesn't answer, and a watcher never became ready.

## Cause

The client spoke only HTTP/2.

## Fix

If a node that isn't known to speak HTTP/2 hangs up, the client sends the call again in HTTP/1.1. Sending twice is safe, as a request lands once.
It keeps to HTTP/1.1 only if the answer names a `Server`, which proxies do and nodes don't. A node under a flood hangs up too, and one connection must not come back as hundreds.

The first try fell back only on the error that a textual answer causes. It passed against a stand-in that closed politely, and the first case still failed against nginx. The stand-in now closes at once.

Streams also carry `X-Accel-Buffering: no`, or nginx would hold a block back until its buffer was full.

## Cost

Through such a proxy each call holds a connection, and there are no pings.

## What was run

Both tests were seen to fail without the fix. The first case was rerun on a development build, and passed.
