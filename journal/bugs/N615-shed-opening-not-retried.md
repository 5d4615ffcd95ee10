# N615: `ferry wallet deposit` gave up when its opening was shed

Component: API and Rust client
Status: fixed
Tests: `a_wallet_sends_a_shed_opening_again`

## How it showed

An independent review had nodes shed one opening. The wallet failed, before it had paid anything.

## Cause

Openings were never shed before there was a budget.

## Fix

The wallet sends an opening again after the pause that Quay asks for, up to ten times.
