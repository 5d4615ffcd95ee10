# M4: A least deposit to an old address that only cheats can sweep blocks the fourth replacement of a sequencer

Component: operator
Status: fixed
Tests: `m4_the_least_deposit_to_an_old_address_blocks_no_replacement`

It is fixed under the default settings. [N78](N78-no-unsweep-under-other-settings.md) is the same bug with the veto on.

## How it showed

In the first reviews the vote was refused with `WouldStrand`, a week after the whole vault had moved. No reorg was needed.

## Cause

The deposit's stored plan kept the old seal in use, and only operators of the address's roster can sweep it again.

## Fix

[The Unsweep](../unsweep.md) spends the plan's lots, which are under the roster of the plan and not of the address. So the honest operator can sign it, though it could not sweep the deposit.

## Cost

See [the design](../unsweep.md#what-it-costs).

## Changed tests

The test has no operator at work, so it now stores the honest operator's Unsweeps in each block. Its steps and assertions are otherwise as they were.

## Review

An independent tester only read this case and its test, and found nothing beyond what is under H7.
