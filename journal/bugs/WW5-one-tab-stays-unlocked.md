# WW5: Locking the wallet leaves it open in other tabs

Component: web app
Status: fixed
Tests: `locking the wallet in one tab locks it in all, whichever page they show`

## How it showed

An independent review of the pages locked one of two tabs. The other still showed the twelve words.

## Cause

Locking changed only that tab's memory.

## Fix

A lock changes a stored mark, which each tab compares when it hears of it, when it is shown again, and when it returns to the wallet's page. A message between tabs would have missed a frozen one. The test, which is the first case in a real browser, was seen to fail without the fix.

## Cost

None.
