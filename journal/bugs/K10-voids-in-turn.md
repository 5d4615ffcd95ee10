# K10: A lane's unmined batches are voided one after another, so a later one's reclaim takes over 18 blocks

Status: open
Tests: `seed_269776_a_lanes_second_batch_is_voided_in_time`, `seed_257194_and_while_sequencers_are_replaced`

## How it shows

Seed 269776 of the simulation shows it, with a reorg and a bribe. Seed 257194 did too, and passes only because other fixes shifted it. Nothing is lost.

## Cause

Each Void must be buried before the next is approved.

## What to try

Two reviews disagree on one Void that ends the later batches too, since their users may be new.
