# MR1: When the operators on duty are lost together, every other one fetches the whole state

Component: operator
Status: open
Tests: none; `scenarios/hosts/as-deployed.toml` shows it, on nine machines

## How it shows

[In one run](../runs/several-machines.md#with-the-turn-watch), the region with the first ten operators lost power. Within 20 s the 30 others, all light, began to fetch 5 million wallets and execute every block since.
Of those, 23 became light again within seconds of finishing, and fetched it all once more. Operators used 4,662 s of CPU, and no limit was missed.

One host had 8 GiB of disk for two sequencers, four operators and their Keelchain nodes. It filled after they came back, which stopped both sequencers and failed the run. In [a later run](../runs/several-machines.md#with-a-returning-operator-that-stays-full) it filled again, with three full operators and two sequencers of 1.3 to 1.4 GiB each, so that host was simply too small.

## Cause

Every operator steps in after 6 blocks with no attestation. Those on duty and their substitutes have adjacent ids, so one region held them all. Becoming full took about 50 s, which is 17 of that run's blocks.
At Keelchain's real pace the first to step in would have an hour (derived), so the run's short blocks make this far likelier.
