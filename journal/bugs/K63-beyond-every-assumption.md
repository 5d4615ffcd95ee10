# K63: All operators together can rob the vault, a reorg of 6 stops Quay, and four absent sequencers stop payouts

Status: open
Tests: none yet

## How it shows

The trust tests show these.

## Cause

Each is outside the brief's assumptions.

## What to try

Probably nothing. That argument has yet to be attacked.
