# N141: The API says that an unswept deposit was taken back by its depositor

Component: API and Rust client
Status: fixed
Tests: `a_deposit_whose_sweep_came_late_is_not_said_to_have_been_taken_back`

## How it showed

An independent tester found it on real processes, with a Sweep that was mined a week late. It also saw a least deposit come back too small to sweep, which the documents didn't say.

## Cause

A deposit's row ends as refunded in both cases, and the reason named only one.

## Fix

The reason names both, since the row doesn't tell them apart. The documents tell of the small deposit.

## Cost

None.
