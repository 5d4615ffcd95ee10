# EX6: Python says that a call changed nothing, and it paid

Component: wallet service
Status: fixed
Tests: `test_a_refusal_after_an_attempt_with_no_answer_leaves_the_payout_in_doubt`

## How it showed

An independent test changed the service's token while `pay()` waited. The repeat got 401, which was raised as a plain `ServiceError`. The first attempt was paid.

## Cause

Only the last attempt was reported.

## Fix

After an attempt with no answer, a refusal is raised as `Unavailable`, unless it judges the call itself. So a wrong token that follows an outage is also reported as doubt.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
