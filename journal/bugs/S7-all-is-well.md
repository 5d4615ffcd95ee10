# S7: `status`, `doctor` and `/health` can say that all is well when it isn't

Status: open
Tests: `it_reports_a_relays_missing_certificate`

## How it shows

Four cases: a withdrawal unpaid until it can be reclaimed; an expired certificate; a relay whose Keelchain node is down; and a relay that lacks its database or certificate files.
The test shows that `doctor` says nothing of a missing certificate.

## Cause

None of these is looked at.

## What to try

Add each as a concern, an alarm or a check.
