# M3: A least deposit to an old address strands large stake outputs for good

Component: operator
Status: fixed
Tests: `m3_the_least_deposit_to_an_old_address_strands_no_large_stake_outputs`

## How it showed

In an independent review, a deposit that only cheats could sweep led a pool of eight lots. The large deposit was swept without it, and 4 coins of each operator's stake outputs never came back.

## Cause

As [V1](V1-spoiled-plans.md): they waited for the first deposit to end, and this one never does.

## Fix

The same. Each assignment is freed with the last plan that has it, so the small deposit keeps only the small stake output of its own stored plan.

## Cost

None beyond V1's.

## Review

An independent review read it with [V1](V1-spoiled-plans.md#review), and found no way to strand a large stake output by a small deposit.
