# K15: Admission goes by the past pace of payouts, so withdrawals can be accepted and then be late

Status: open
Tests: `a_burst_just_after_an_outage_is_accepted_only_as_far_as_it_is_paid_in_time`

## How it shows

The one operator is back after 8 blocks away, and a user then asks for 60 batches on two lanes. Quay accepts more than are paid in 2 hours. After one block away it doesn't.
A handover is reasoned to lift the limit too, but didn't in one try on 11 lanes: Quay accepted 33 batches, and all were paid in time.

## Cause

Quay can't know the future pace.

## What to try

Count steady small payments as paying, and skip a handover's Voids.
