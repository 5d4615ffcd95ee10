# N363: A second process with a member's key passes `doctor`, and starts

Component: operating and upgrading
Status: fixed
Tests: `a_second_process_with_a_members_key_starts_only_once_the_first_is_gone`, `a_twin_that_started_while_the_first_was_out_of_reach_raises_an_alarm`

## How it showed

An independent review copied a key and configuration, and changed the ports. `doctor` passed both, and `status` listed the operator twice with "All is well".

## Cause

Only the guides forbade it.

## Fix

[A member challenges its own addresses](../failing-duties.md#twins) before it starts, and every 30 s after. `doctor` does the same, and `status` names a member that two processes answer for.
