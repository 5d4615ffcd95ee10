# TH5: A deep reorg that mends itself fails withdrawals for good

Component: wallet service
Status: fixed
Tests: `a_withdrawal_waits_out_a_deep_reorg`

## How it showed

An independent test ordered a withdrawal while Quay waited for reburial. The service closed its key 16 s later, and the bridge then resumed unaided.

## Cause

The service waited out a lack of room, but not this refusal.

## Fix

It waits for both. The payout stays `pending`, with the reason, and can be cancelled. Its test was seen to fail without the fix. The case that first showed it passes.
