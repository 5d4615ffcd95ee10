# W3: One node's answer can exhaust a TypeScript program's memory

Component: TypeScript client
Status: fixed
Tests: `an operator's answer can't end the program that asks`, `an answer that never ends, or that is all empty objects, is hung up on`

## How it showed

An independent review had one operator answer `refresh` with a small gzip body that unpacked to 280 MB. Node aborted.

## Cause

`response.json()` and the parser of pushed events read without limit.

## Fix

Every body goes through `textOf` in `answers.ts`, which counts it as it is unpacked and hangs up past 4 MiB or 131,072 objects and lists. That counts as a lie. It covers Quay's nodes, indexers, the stream of events, and the web app's own server. The trusted Keelchain node may send 128 MiB.

## Cost

A stream of events is opened again after each 4 MiB. A scan of Keelchain that finds over about 400,000 outputs fails.

## Review

An independent review found no reader that skips the limit. An answer within it could still cost many seconds of CPU: see [N67](N67-padded-proof.md). The memory that 39 full answers take at once was not measured. No existing test was changed.
