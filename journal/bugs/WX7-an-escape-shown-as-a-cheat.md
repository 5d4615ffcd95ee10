# WX7: The overview showed Quay's own vetoed Escape as a cheat's claim

Component: web app
Status: fixed
Tests: `the overview tells of Quay's own vetoed Escape as cancelled`

## How it showed

An independent test of the web pages reclaimed from the vault, and then started the operators. The overview said that the claim was killed at the cost of its stake, and the explorer that it was cancelled.

## Cause

The overview had one story for each claim that ends without its lot.

## Fix

Quay's own is "Cancelled", by an operator that came back.

## What was run

The browser test was seen to fail without the fix. It puts the claim into the relay's answer, so the first case, with a real Escape, was not rerun.
