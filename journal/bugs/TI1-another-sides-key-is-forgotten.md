# TI1: A refounding forgot the key of another side's withdrawal

Component: rules
Status: fixed
Tests: `a_refounding_keeps_the_key_of_another_sides_withdrawal_but_not_of_its_transfer`

An independent test paid an invoice on the side of a fork that was not kept. The refounding charged for it, and the same file then paid it again.

**Cause.** Only the kept side's keys were inherited.

**Fix.** Every side's withdrawals keep their keys. One that was never mined so counts as unknown too, as on the kept side. The test came with the fix.

The first case was rerun on real processes, and passed.
