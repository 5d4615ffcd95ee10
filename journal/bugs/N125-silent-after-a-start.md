# N125: An operator that has moved and just started is silent for 3 s, so restored sequencers drop its blocks

Component: storage and syncing
Status: fixed
Tests: `a_follower_that_has_just_started_calls_before_any_time_has_passed`

## How it showed

An independent tester found it in the fix of [N104](N104-operators-that-moved.md). Operators that had moved started 4 s after four restored sequencers, within the 5 s that those wait. The sequencers began a second chain without the confirmed payments.

## Cause

An operator had to see one height three times, a second apart, before it showed its newest block.

## Fix

It calls as soon as it starts, and then every second until a block comes.

## Cost

A small call to each sequencer and to one operator at every start.

## What is left

As in N104: an operator that comes up after the 5 s is too late.

## Review

An independent tester reran the first case once on real processes. The restored sequencers raised `history_lost`, and began no second chain.

## The rule that replaced this one

Under [a rule with no timer](../original-folders.md), an operator that comes up late is no longer too late.
