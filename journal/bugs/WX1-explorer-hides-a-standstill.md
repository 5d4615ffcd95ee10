# WX1: The explorer hid a standstill

Component: web app
Status: fixed
Tests: `the explorer and the overview say so when the operators, and then Quay, have stopped`

## How it showed

An independent test of the web pages stopped the operators and deposited. The explorer said "Confirming" at 21 confirmations, with no notice.

## Cause

Only the overview read the operators' standing.

## Fix

The explorer reads the same figures, and shows the same notice. Meanwhile a crossing that waits is "Waiting for the bridge".

## Cost

One more call every 20 s. The notice comes only once Quay has suspended the silent operators.

## What was run

The browser test was seen to fail without the fix, and follows the first case's steps.
