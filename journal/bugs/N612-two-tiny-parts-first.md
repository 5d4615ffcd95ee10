# N612: A cheat that pays two tiny parts can keep a poor operator from paying any

Status: open
Tests: `two_tiny_parts_dont_keep_a_poor_operator_from_paying_a_third`

## How it showed

An independent review made a batch of 1, 1, 2, 90 and 90 coins. A cheat offered for it and paid the first two, one at a time. The honest operator, with 20 coins, never paid the third. The test is expected to fail.

## Cause

After two parts, each must pay half of those who wait, whoever sent the two. That is [K8](K8-an-offer-that-is-never-sent.md) again, for two small fees.

## What to try

Allow each operator two. But then four cheats could take each of a late batch's blocks from a rich operator, at the prices of [N611](N611-tiny-parts-in-the-last-blocks.md).
