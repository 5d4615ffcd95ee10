# H9: Burning 10 coins on false announcements ends deposits for wallets behind a relay

Status: open
Tests: `nor_does_burning_ten`

## How it shows

The first independent reviews found it.
`deposit`, and a restored wallet's `refund`, both failed with a 502. A wallet with its own Keelchain node still works.

## Cause

A relay refuses a scan of over 2 MiB, and those outputs are never spent.

## What to try

Answer the scan in pages.
