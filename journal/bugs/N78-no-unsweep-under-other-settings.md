# N78: With the veto on or sealed Takes off, a signed Sweep that is never mined holds its stake outputs and a sequencer's replacement for good

Status: open
Tests: `a_vanished_deposit_blocks_no_replacement_with_the_veto_on_or_takes_unsealed` (expected to fail)

## How it shows

It is what a developer left of [H7](H7-vanished-sweep-blocks-replacement.md), [K9](K9-double-spend-holds-stakes.md) and [M4](M4-old-address-blocks-replacement.md) while fixing them. Their steps still work under either setting.

## Cause

Quay keeps such a plan for good there, because it could not safely do otherwise:

- With the veto on, a lot has no script path, so nothing could return the coins of a Sweep that is mined late.
- With sealed Takes off, a lot is guarded only by its Challenges. A cheat could let a Claim mature once the graph was forgotten, and mine the Sweep and its Take together.

## What to try

Neither has been tried. With the veto on, a path for the seal and all but k - 1 operators, which [H1](H1-left-out-of-lots.md) wants too.
With sealed Takes off, sign the Unsweep and stop counting the seal, but keep the graph and go on challenging. That would free the replacement, though not the stake outputs.
