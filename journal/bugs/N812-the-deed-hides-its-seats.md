# N812: Members sign the vault away without seeing who the new sequencers are

Component: founding and recovery
Status: fixed
Tests: the three of `recovery::refounding::`

## How it shows

An independent review found it. An operator's card was replaced by a sequencer's, with the same name and key. The members' list came out the same. So 39 cheating operators and an organiser could make themselves a quorum of the new sequencers, whose seal alone spends all that moves. The terms weren't shown either.

## Cause

Only `accept` printed seats and terms, as for a first founding. In a refounding the vault has moved by then.

## Fix

`show` and `sign` print the terms, each seat, and how many sequencers can spend the vault.
