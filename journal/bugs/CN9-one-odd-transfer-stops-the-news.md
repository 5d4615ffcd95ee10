# CN9: A transfer to bytes that are no key silences its sender's news

Component: TypeScript client
Status: fixed
Tests: `a transfer to bytes that are no key is proven like any other`

## How it showed

An independent test made one such transfer. Every relay's stream then failed its check.

## Cause

Proving a transfer decoded its accounts with the check that is meant for payees.

## Fix

936030d4 had already dropped that check there, for speed. The test was added afterwards, and was not seen to fail. The first case, run again on real processes, passes.

## Cost

None.
