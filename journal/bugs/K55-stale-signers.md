# K55: With sealed Takes off, signers that trail Keelchain by a day can seal a Sweep whose lot can be taken at once

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

A signer takes a plan's age from its own view.

## What to try

Sign only when that view is at its node's tip.
