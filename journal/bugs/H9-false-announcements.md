# H9: Burning 10 coins on false announcements ends deposits for wallets behind a relay

Component: wallet
Status: fixed
Tests: `nor_does_burning_ten`, `a_large_scan_comes_whole_in_pages_unless_a_least_amount_is_asked_for`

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

## Review

An independent tester scanned 9,000 outputs through a relay, on real processes at 1c67f301. The pages held just what the node gave, each once, and the TypeScript client got all 9,000. A malformed third parameter was refused. No false announcements were sent.

Behind a relay, `ferry wallet balance` reads 3,001 coins at the wallet's own address, but says "unknown" with 5,001. It did so before this fix too. By reading, it asks for all their spenders in one call, which is over the relay's 256 KiB, and a payment does the same.
By reading too, a client that doesn't know `next_after` takes the first 4,000 outputs for the whole scan.
