# EX11: A fast clock strands a payout

Component: wallet service
Status: fixed
Tests: `a_request_is_dated_by_quays_clock_alone`

## How it showed

An independent test made payouts with the clock an hour and 40 days ahead. With the clock put right, they could be neither paid nor cancelled.

## Cause

The expiry came from the later of two clocks, and a cancel had to wait for it.

## Fix

The expiry comes from Quay's certified time alone, and a cancel closes the key without waiting. After a halt the first request is dated too early, and is made again.

Its tests were not seen to fail for this cause. The case that first showed it passes.
