# N877: A cheat that proposes each new Keelchain block is given every migration

Component: rules
Status: fixed
Tests: `seed_3000788_a_coordinator_that_failed_a_migration_is_not_given_it_again`, `a_cheat_that_proposes_every_block_is_not_given_every_migration`

## How it shows

In seed 3000788, a lot whose Escape was vetoed is due a migration. Five are planned, 31 blocks apart, and each runs out its 12 blocks unsigned. No coin is lost but the fees of five small Sweeps.

## Cause

A migration is planned with a new Keelchain block, and goes to the sequencer that proposed it. Four turns last exactly one block in that seed, so that is always the same one, which does nothing (by reading).
Its plan outlasts the fee's 12 blocks, and by the next fee it is no longer held against it. The scenario failed in 5 of 8 runs of luck, and in none with turns one tick longer.

Real blocks come at random times, so three cheats of twelve would get about a quarter of the tries (reasoned).

## Fix

Once the proposer has ever failed a plan, the hash of Keelchain's tip draws a migration's coordinator. [Retrying a migration](../retrying-a-migration.md#who-coordinates) says why it isn't the one that failed longest ago.
