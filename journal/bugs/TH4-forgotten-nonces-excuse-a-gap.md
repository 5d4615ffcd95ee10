# TH4: After 30 days, a rebuilt feed crosses a gap that hides payments

Component: wallet service
Status: fixed
Tests: `nonces_vouch_for_no_gap_once_old_ones_are_forgotten`

## How it showed

An independent test rebuilt a feed 31 days on, from an honest indexer that had begun late. Two entries went missing, so a later payment got a number that the back end had passed.

## Cause

The fix for [R4](R4-old-gap-stops-the-feed.md) takes a gap if the list has a request for each spent nonce. An account forgets old nonces, and each listed request whose nonce was gone then excused a hidden one.

## Fix

A gap is refused once the account has forgotten any nonce in the span. A list with no gap is also preferred, so the other indexers are asked.
The case that first showed it passes. The test is of the new check, so it was not seen to fail.

One gap still can't be judged, if no indexer is whole: one in which the account was used, emptied, and 30 days later deleted. Its row is then just that of a new account.
