# QC10: A free opening lands twice, and turns `fast` back on

Component: rules
Status: fixed
Tests: `a_free_opening_that_outlives_its_owners_later_choice_cannot_undo_it`

## How it showed

An independent test opened a fast address for free, with an expiry of a day. The owner paid to turn `fast` off, and emptied the account. The first request was sent again, and a second block accepted it.

## Cause

A free opening spends no nonce. An empty account's was taken for new if it expired after all that the account had executed, but a later expiry is not a later request.

## Fix

`fast_openings` keeps the latest expiry of a free opening that made each address fast. Turning `fast` on for free takes a later one. The test failed before the fix, and the first case passes after it.

The same replay worked once a flood had closed the address. So the row outlives an address whose owner has turned `fast` off, which that owner has paid for.

## Cost, and what is left

A row for each fast address. A free opening can still be executed again where that only renews an address or reopens a closed one, which anyone may do. Remembering every free request would let strangers grow the state at no cost.

The first case once failed in its set-up. It passed unchanged on the programs of `f72f98c4`, but proves little there: since [QC3](QC3-restart-forgets-outcomes.md) was fixed, the restarted sequencer answers the repeat with its first outcome.
