# R12: `pay-batch` never ends once its key is replaced

Component: wallet service
Status: fixed
Tests: `a_run_ends_once_its_key_is_replaced`

## How it showed

A review found it by reading, and an independent test showed it: the command still ran 140 s later.

## Cause

It shared the service's loop, which tries for ever.

## Fix

Once Quay proves that its key can't pay, it writes its results and fails. Running the file with the new key pays the rest.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
