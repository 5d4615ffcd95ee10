# N145: Nine sequencers can take a deposit by having a Sweep of its Unsweep's output signed before that exists

Status: fixed
Tests: `nor_by_sweeping_an_unsweeps_output_before_it_exists`

## How it showed

An independent tester found it in the fix of [N121](N121-unsweep-to-a-forged-address.md), by a test in memory, and took 400 coins with no reorg. An Unsweep's outputs are known a week ahead.
Quay passed one off as an old deposit, and honest signers signed its Sweep. An operator on a fork later signed that Sweep's Unsweep to a forged address, since Keelchain had no deposit to check.

## Cause

Signers didn't check a deposit that Quay said was older than their views. Before Unsweeps, a made-up one only made a Sweep that couldn't be mined.

## Fix

A signer asks its Keelchain node for each deposit that its view doesn't show, and gives out no signature on the Sweep unless the node has it, with that address and amount.
The test calls the real check, but plays the call to Keelchain itself. Nobody else has tried to break this fix.

## Cost

One call to Keelchain, for a Sweep with such a deposit only.
