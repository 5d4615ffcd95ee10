# N67: A true but padded proof keeps a TypeScript program busy for many seconds

Component: TypeScript client
Status: fixed
Tests: `true proofs that no page needs are not checked, since that could take long`

## How it showed

A review of [W3](W3-huge-answer.md)'s fix padded the proof of one withdrawal to 3.8 MB, with 900 certified headers and 4,500 copies of its leaf. Checking it took 18 seconds of CPU with only 4 sequencers, and no timeout covers that.
The answer then passed, so its node was not passed over. Any Quay node or indexer can send one.

## Cause

The [earlier headers](PF5-crossings-before-a-gap.md) that prove crossings from before an indexer's gap were not limited in number. Each has a certificate to check, and each leaf is tried under each of them.

## Fix

More than 101 headers or leaves, which is what a full page can need, is a lie. A leaf's path is checked for length before it is hashed.

## Cost

None for an honest node. With 100 of each, a liar still took 1 second of CPU with 4 sequencers.

## Review

An independent review read the fix against the server. A page has at most 100 crossings and asks the archive for one more, so the limit refuses no honest page.
