# K23: A deposit can be delayed, or left to its Refund, by sharing a Sweep with a cheat's or by signers that are silent in turn

Status: open
Tests: none yet

## How it shows

Reasoned. A deposit to an old address whose first plan fails can also wait behind other such deposits (see [M1](M1-old-addresses-hold-the-window.md)). The Refund always works.

## Cause

A Sweep stands or falls as a whole.

## What to try

Let the rest of a pool outbid a stuck Sweep with an operator's fee.
