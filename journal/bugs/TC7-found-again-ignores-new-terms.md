# TC7: A second `ceremony found` ignored new terms

Component: founding and recovery
Status: fixed
Tests: each test in `recovery::refounding`

An independent test gave it a new `--rescuer`, `--gift-units` or `--move-fee-rate`. It exited with 0, and kept the old ones.

**Cause.** It compared only the founders and the new bridge's terms with the deed.

**Fix.** The deed records the gift, and all three are compared. The assertions came with the fix.
