# N140: One free request to store an Unsweep can use up a block's budget for duties

Component: sequencer and consensus
Status: fixed
Tests: `junk_unsweeps_with_empty_seals_hold_up_no_duty`, `junk_for_a_signed_unsweep_uses_up_no_budget_by_its_empty_seals`

## How it showed

An independent tester found it in [the Unsweep](../unsweep.md), before that was released. On real processes, cheating operators delayed Sweeps by up to 8 s. In memory, 39 of them made 12 honest duties take 145 blocks.

## Cause

The request was charged by how many seals its sender put in it, even if the Unsweep was signed already. Such a row can stay for good.

## Fix

It is charged by the Unsweep's own size, and only while that is unsigned. For that time junk still costs a block what a true request does, as [other free duties](K38-free-duties.md) do.
The case was run again in memory only.

## Cost

None.

## Review

An independent tester reran the case on real processes, with 7 of 8 operators sending junk for a signed Unsweep. A Sweep of 20 lots was sent at once, where it had taken 8 s, and no leader was refused. Junk for an unsigned Unsweep was only read.
