# S14: One founder's bad card can waste the organiser's 8 coins on a bridge that can't start

Component: founding and recovery
Status: fixed
Tests: `a_signed_card_whose_account_is_no_key_is_refused`

## How it showed

A card whose Quay account was no point on the curve passed `found`, which paid, and `accept`. The sequencers then refused the genesis.

## Cause

`MemberKeys::verify` checked only the Keelchain key.

## Fix

It also requires an account that is a point, and not one of small order. Every step of the ceremony verifies the cards first.
A founder can still name a valid key that it doesn't hold, which is no worse than staying away.

With the card that first showed it, `found` now refuses before it pays.

## Cost

None.

## Review

An independent review read the fix, and ran its test. It did not rerun the ceremony on real processes. A card is verified when it is read, and again by `GenesisSpec::context`,
which also refuses two cards with one account. It found no other account that passes the ceremony and stops a sequencer.
