# N225: An operator takes its standing on another bridge for its own

Component: operator
Status: fixed
Tests: `an_operator_refuses_its_standing_on_another_bridge`

## How it showed

An independent review noted it in the fix of [N185](N185-mirror-of-another-bridge.md). An owner who deleted only the files that were refused kept the old bridge's landmarks and breach, so the operator would distrust an honest Quay.

## Cause

The standing didn't record its bridge.

## Fix

It holds the network's id, and an operator that finds another's ends, and says why. The signing log needs none: it lies in the same folder, and its rows name outpoints, so another bridge's can only make it refuse more.

## Cost

The standing's format changed.

## Review

An independent tester gave a real operator the standing of another bridge. It ended and said why, and `doctor` repeated that.
