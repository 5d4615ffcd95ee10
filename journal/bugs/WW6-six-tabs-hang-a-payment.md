# WW6: With six tabs open, a payment hung

Component: web app
Status: fixed
Tests: `with more tabs open than the browser has connections, each pays and is told`

## How it showed

An independent test of the web pages opened six tabs and paid from the first. It hung until tabs were closed.

## Cause

Each tab held a stream, and a browser has six connections for a server that speaks HTTP/1.

## Fix

Only the tab that was opened or focused last keeps a stream, and tells the others by a `BroadcastChannel`. They poll, as they do when no node gives news.
Web Locks would hand the stream on when a tab closes, but don't exist on a plain `http://` page, which is where the limit bites.

## Cost

Another tab can be 30 s behind until it gets the focus.

## What was run

The browser test was seen to fail without the fix, when a later tab couldn't read its balance.
