# N612: A cheat that pays two tiny parts can keep a poor operator from paying any

Component: operator
Status: fixed
Tests: `two_tiny_parts_dont_keep_a_poor_operator_from_paying_a_third`, `a_poor_operator_outbids_a_cheat_that_pays_fewer_in_every_block`

## How it showed

An independent review made a batch of 1, 1, 2, 90 and 90 coins. A cheat offered for it and paid the first two, one at a time. The honest operator, with 20 coins, never paid the third.

## Cause

After two parts, each must pay half of those who wait, whoever sent the two. That is [K8](K8-an-offer-that-is-never-sent.md) again, for two small fees.

## Fix

That limit is gone, since [a part is as large as the whole](../partial-payouts.md#a-part-is-as-large-as-the-whole).
