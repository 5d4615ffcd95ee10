# S7: `status`, `doctor` and `/health` can say that all is well when it isn't

Status: open
Tests: none yet

## How it shows

Four cases: a withdrawal unpaid until it can be reclaimed; an expired certificate; a relay whose Keelchain node is down; and a relay that lacks its database or certificate files.

## Cause

None of these is looked at.

## What to try

Add each as a concern, an alarm or a check.
