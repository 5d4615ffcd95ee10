# N320: Sequencers that are 250 ms apart refuse each other's calls, and Quay halts

Component: sequencer and consensus
Status: fixed
Tests: `twelve_sequencers_400_ms_apart_link_from_cold_and_after_a_cut`, `a_sequencer_that_nobody_can_dial_links_to_all`

## How it showed

A stress test delayed packets below TCP. At 300 ms, four sequencers formed no link in 100 s.

## Cause

Both ends kept dialling, and the link layer refuses a peer that it is dialling.

## Fix

[Only the lower key keeps dialling](../dialling.md).
