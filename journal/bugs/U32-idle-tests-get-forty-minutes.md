# U32: A hung test was given forty minutes

Component: tests
Status: fixed
Tests: every run of `scripts/test`

## How it showed

A review of the project's own journal found it. Eleven sound tests had once been ended as hung, and the limit was then raised from 10 minutes to 40.

## Cause

The tests that only compute ran at idle priority, all at once, so their time on the clock depended on everything else.

## Fix

They run at normal priority, one to a core, on the six cores that the clients' tests take later. Those stood unclaimed while the shipped programs were built. The limit is 10 minutes again, and the limit in CPU seconds is gone.
Passing tests' output is now kept in each run's reports, so that a thin margin can be seen.

## Cost

The clients' tests wait for these too.
