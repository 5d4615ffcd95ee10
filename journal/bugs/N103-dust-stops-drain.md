# N103: A stranger's dust stops `ferryd operator drain` for good

Component: operating and upgrading
Status: fixed
Tests: `a_strangers_dust_keeps_no_coins_from_being_drained`

## How it showed

An independent tester found it. A stranger paid 3,000 outputs of 330 units to a leaver's wallet. Every `drain` then failed, and 33 coins of stake outputs could not be taken out.

## Cause

`drain` spent every output, a thousand at a time, and ended at the first thousand that couldn't pay their own fee.

## Fix

It spends outputs largest first, with at most 32 that hold no more than their input costs, for as long as a transaction gains anything. It says how many it left.

## Cost

Each run may pay for 32 of a stranger's outputs: 0.00008 coin at the normal rate. Leaving all dust was tried first, but an operator has a few such outputs of its own, and its wallet should end empty.

## Review

An independent tester reran the case that first showed it, with 3,000 and with 40,000 outputs of dust. The first `drain` took out all but the dust, and later runs spent nothing.
