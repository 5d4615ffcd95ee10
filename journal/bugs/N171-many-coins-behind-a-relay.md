# N171: Behind a relay, the command line can't read a wallet that has some thousands of coins

Component: wallet
Status: fixed
Tests: `nor_does_a_gift_of_five_thousand_small_coins`

## How it showed

An independent tester found it on real processes, while attacking the fix of [H9](H9-false-announcements.md). With 5,001 coins at its address, `ferry wallet balance` said "unknown"; with 3,001 it worked. Anyone can make such a gift.

## Cause

The wallet asked for the spenders of all its coins in one call, which was larger than a relay takes.

## Fix

It asks about 1,000 at a time.

## Cost

One more call for each 1,000 coins.

## Review

An independent tester gave a wallet 5,005 coins on real processes. Through a devnet's web port, `balance` was right and `pay` worked, each within a second. `pay all` is refused, since the transaction would be too large.
