# K68: The 2 hours were made to depend on block space and a fee ceiling, and replaced sequencers count as cheats

Component: operator
Status: open
Tests: `and_through_bribes_of_2500_times`, `one_lost_key_stops_no_claim_on_a_lot_from_before_a_replacement` (expected to fail; shared with N82 and K62)

## How it shows

The README gained these conditions after failing runs and reviews.
The tests show block space and replaced seats, and none shows the ceiling.

## Cause

See H6 and K62.

## What to try

Remove each condition, or show that no bridge could do without it.

## Where it stands

A fix that removes these conditions was not reached.
