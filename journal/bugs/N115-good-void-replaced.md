# N115: `reclaim --fee-rate` paid 2 coins to replace a good Void with an older one

Component: wallet
Status: fixed
Tests: `a_void_that_pays_enough_is_not_replaced_by_an_older_one`, `two_users_of_one_batch_do_not_outbid_each_other`

## How it showed

An independent tester found it in the fix of [K11](K11-void-outbid.md), when fees doubled between two Voids and nobody cheated. By reading, the tester saw that two users of one batch would outbid each other in the same way.

## Cause

If the dearest Void needed no child, the wallet went on to the next. It took any rival for a parked Payout of 11,000 vbytes.

## Fix

Only the dearest valid Void of a baton is considered. The wallet reads the mempool's entry for whatever spends the baton, and adds nothing if that pays the named rate, with its child or without. Otherwise it pays for the fees that it really replaces.

## Cost

A relay passes on `getmempoolentry`. A user who names a higher rate than another did still replaces the other's child, once.

## Review

An independent tester reran the case on real processes, and the user paid nothing. With 12 sequencers, and Keelchain reached through a relay, the dearest Void was under the named rate, and the user paid 0.04 coin for that one alone. Nothing was found.
