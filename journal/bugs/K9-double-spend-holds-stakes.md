# K9: A deposit that is double-spent after its graphs are stored ties up every operator's stake outputs for good

Component: operator
Status: fixed
Tests: `stake_outputs_come_back_once_a_deposits_double_spend_is_buried`

It is fixed under the default settings. [N78](N78-no-unsweep-under-other-settings.md) is the same bug with the veto on.

## How it showed

In the first reviews, a deposit of 5,000 coins that a reorg removed kept 5 coins of each operator's.

## Cause

Quay kept a stored plan until a spend of its deposit was buried, and a deposit that has vanished has none.

## Fix

The plan is discarded once its Sweep is [a week overdue](../unsweep.md), which returns its stake outputs. That needs no operator.

## Cost

See [the design](../unsweep.md#what-it-costs).

## Review

An independent tester only read how a write-off returns stake outputs, and found no way to use an old graph against a new lot. Plans were written off on real processes, but their stake outputs were not counted. What it found in the Unsweep is under H7.
