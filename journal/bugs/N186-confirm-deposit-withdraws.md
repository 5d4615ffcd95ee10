# N186: The web wallet's "Confirm deposit" can make a withdrawal

Component: web app
Status: fixed
Tests: `a review that was asked for before the direction was swapped is not shown`

## How it showed

On a slow link an independent tester pressed "Review withdrawal", and then swapped the direction. The page showed the withdrawal's rows under "Check this deposit", and "Confirm deposit" sent it.

## Cause

The form stays live while a proposal is worked out. The review took its words from the form as it was by then, and its action from the form as it had been.

## Fix

A proposal is dropped if the direction has changed since it was asked for, or if a later one has been asked for. The second keeps a slow refresh of a review that the user has left from replacing the next review.

## Cost

A user who swaps while the button is busy must press it again.

## Review

An independent tester read the fix and its test, and found no fault. No browser was run.
