# H9: Burning 10 coins on false announcements ends deposits for wallets behind a relay

Status: fixed
Tests: `nor_does_burning_ten`, `a_large_scan_comes_whole_in_pages_with_only_its_first_dust`

## How it showed

The first independent reviews found it.
`deposit`, and a restored wallet's `refund`, both failed with a 502. A wallet with its own Keelchain node still works.

## Cause

A relay refuses a scan of over 2 MiB, and those outputs are never spent.

## Fix

A relay answers a scan with the 4,000 lowest outpoints after a given one, and `next_after` if there are more. Both clients pass that back as a third parameter, which a Keelchain node so never sees.
They keep the first page's tip, and leave out what was mined after it.

## Cost

Each page costs the relay's node a whole scan. A flood still slows wallets in proportion to what it burns, since they fetch each transaction that paid.
A client stops at 100 pages, so that a relay can't fill its memory. Burning 400 coins would reach that (derived), as it would the TypeScript client's limit with a node of its own. Only 10 coins were tested, and a slow node may time out sooner.
