# N272: `doctor` passes an operator that can't start

Component: operating and upgrading
Status: fixed
Tests: `an_operator_that_lists_too_few_operators_to_start_is_told_so`

## How it showed

An independent tester found two cases. `doctor` passed `operators = []`, which the node refuses. And it passed a node that ended at every start, when run as the guide said beside the systemd unit.

## Cause

Only the node's start checked the length of `operators`. The unit sets `data_dir` in the environment, so `doctor` in the owner's shell looked for the last error in another folder, and the guide didn't say so.

## Fix

The node and `doctor` share one check of `operators`. The guide gives the command that names the unit's `data_dir`, and the runbook points to it. That is a fix to the documents, so it has no test, and it was not run under systemd.

## Cost

None.

## Review

An independent tester ran `doctor` on `operators = []`, and it failed as it should. The change to the guide was only read.
