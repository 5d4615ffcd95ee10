# TL1: The advice of `ceremony found` paid a funding twice

Component: founding and recovery
Status: fixed
Tests: `recovery::refounding`, which follows the advice

An independent test of [TC7](TC7-found-again-ignores-new-terms.md)'s fix changed only the moves' fee rate, moved the deed away as it was told, and paid 27 coins in place of 14.

**Cause.** One advice served every change, and didn't name its cost.

**Fix.** It says how to change those terms ([TN12](TN12-the-deeds-rate-has-other-units.md)), and that a funding which was sent is otherwise lost. The first case was not rerun.
