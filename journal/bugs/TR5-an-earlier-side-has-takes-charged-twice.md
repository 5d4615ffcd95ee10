# TR5: With an earlier side's state, a refounding charged Takes twice

Component: founding and recovery
Status: fixed
Tests: `a_side_that_halted_before_a_migration_has_no_later_take_charged_again`

An independent test gave a second state, from before a migration. Two operators had since bought migrated lots on the kept side, and 7.7 coins of their bonds and credit became owed to nobody.

**Cause.** The earlier side's lots lead, through the migration, to lots that no state lists. Only a listed lot's Take was taken to be settled.

**Fix.** A coin is the kept side's own if the kept state has settled the transaction that made it. The test was seen to fail first.

The first case was rerun on real processes, and passed.
