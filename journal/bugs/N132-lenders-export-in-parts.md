# N132: A lender's CSV that is exported in parts lacks the mints

Component: indexer and webhooks
Status: fixed
Tests: `a_lenders_export_goes_on_from_the_advance_to_the_mint`, `a_lender_that_advances_its_own_deposit_is_told_of_the_mint`

## How it showed

An independent tester found it, on real processes, in the fix of [N113](N113-lenders-history.md). An export from the cursor of an advance had no row for its mint. In the whole export the two rows had one cursor, and the time at which the deposit was first seen.

## Cause

A list has each thing once, and both rows were made from that one item.

## Fix

The export lists a thing each time that it comes into another of the account's lists, so each row has its own cursor and time.

## Cost

None.

## Review

An independent tester reran the first case on real processes, and the export from the advance's cursor had the mint, with its own time. By reading only, a lender that advances its own deposit gets the mint's row under the deposit's first cursor, so an export in parts still misses it.
That went with [one row for each change of a balance](../balance-changes.md).
