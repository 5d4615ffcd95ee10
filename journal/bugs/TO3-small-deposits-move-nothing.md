# TO3: A refounding's last step moved nothing into lots

Component: founding and recovery
Status: fixed
Tests: `recovery::refounding`

An independent test made small deposits, as the guide said to. The whole vault stayed in outputs that the sequencers alone can spend, and `ferry status` said that all was well.

**Cause.** Since [BC14](BC14-depositor-pays-for-an-escape.md) only a deposit of 0.1 coin carries those outputs, and the guide was not changed. No command counted them.

**Fix.** The guide names the amount, and `ferry status --vault` shows how many are left.

The first case was rerun on real processes, by the new guide, and passed.
