# S14: One founder's bad card can waste the organiser's 8 coins on a bridge that can't start

Status: open
Tests: none yet

## How it shows

A card whose Quay account is no ed25519 key passed `found` and `accept`, and the sequencers then refused the genesis.

## Cause

Only a card's Keelchain key is checked.

## What to try

Have the account sign the card too.
