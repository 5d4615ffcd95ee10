# N179: A browser test now and then waits for an event that never comes

Component: web app
Status: fixed
Tests: `a payment that ends while its user is on another page is reported when they return`

## How it showed

A developer's run of the browser tests timed out on a busy machine, waiting for a payment's `requestfinished`.

## Cause

The test was wrong. Chromium reports some calls as `net::ERR_ABORTED` although the page has used their whole answer, which it reads as a stream. That was 6 of 57 requests to Quay on a busy machine.

## Fix

The test waits for the payment's response. Its assertions are as they were.

## Cost

None.

## Review

An independent tester read the change, and found the test as strict. It was not run.
