# W11: An open page keeps showing a deposit address that is no longer safe

Component: web app
Status: fixed
Tests: `an open page gives out no address while a new key's roster is not announced`

## How it showed

An independent review rotated an operator's stolen key. The client then gave no address, but a page that was open still showed the old one and offered to pay it.

## Cause

The page kept its last good address through every kind of error.

## Fix

The address now outlasts only an outage of Quay. It is asked for again when a deposit is reviewed, and again when it is confirmed.

## Cost

A read of Quay at each of those steps. There is no address while a node lies.

## Review

An independent review read the fix, and ran nothing new. The page no longer shows a withdrawn address. It is not asked for again when a signed PSBT comes back, or after the command line's prompt.
Also, a deposit that failed is tied to its address, so a second try after the address has changed is not stopped, and both can reach the user's own account. No existing test was changed.
