# U21: Three scenarios paid late

Component: tests
Status: open
Tests: none

Three scenarios have paid withdrawals late on a crowded machine, which was never traced.

A review of the project's own documents and journal found it admitted there. They are `carried-payouts`, `fast-blocks` and `handovers-and-crashes`, and Quay had stalled for up to 11 s in them.

At 71af2dfb each passed both checkers once, with 8 cores of its own. They had [passed once before](../runs/scenarios-2027-01.md) too. That fits the guess that they were starved, but proves nothing about the runs that failed, so there is nothing to write a test of.

## Where it stands

It has not been repeated, so no fix has been tried.
