# TM1: Quotes said that nobody signs, while operators only refused a migration

Component: rules
Status: fixed
Tests: `a_migration_that_nobody_signs_is_no_deposit_that_waits`

An independent test had operators that nobody had vouched for refuse a leaver's migration, as they should. Every deposit was minted in 7 blocks, but `operators_signing` was false in 15 to 27 blocks of 140.

**Cause.** A migration's unsigned plan counted as a deposit that waits. The count rose in each block between two deposits, and the next deposit turned it into a warning.

**Fix.** Migrations don't count. The test was seen to fail first. The tester's script now passes, but that shows little: in that one run no operator was accused, or ended in quarantine.

The operators are still accused. That is how Quay comes to ask another to move the lots, and a refusal can't be told from a cheat's.
