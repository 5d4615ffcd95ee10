# K66: The 2 hours were made to depend on short round trips and on a block that isn't reorged

Component: operator
Status: open
Tests: `a_withdrawal_is_paid_in_time_though_reorgs_leave_no_block_standing` (expected to fail; shared with K17)

## How it shows

The first reviews listed it, from the project's own documents and journal.
The README gained these conditions after two scenarios failed.
The test shows only the reorgs, and none shows the round trips.

## Cause

See K17.

## What to try

Remove each condition, or show that no bridge could do without it.

## Where it stands

No fix is possible where no block stands: see [K17](K17-no-block-survives.md). A fix for the round trips was not reached.
