# K51: With nine dishonest sequencers, an operator that lost its disk signs a second graph for a held-back Sweep

Status: open
Tests: `with_an_empty_disk_it_does_sign_a_second_graph_for_a_sweep_that_is_held_back`

## How it shows

A trust test shows it.

## Cause

Its only record of what it signed was on that disk.

## What to try

Probably nothing, since nobody else that remembers can be trusted. That argument has yet to be attacked.
