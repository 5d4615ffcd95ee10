# S13: Two documented deployments don't work as written

Component: operating and upgrading
Status: fixed
Tests: `it_knows_the_role_of_composes_relay`, `it_loads_composes_relay_and_indexer`, `systemd_gives_a_unit_with_the_drop_in_for_tls_a_group_and_low_ports`

## How it showed

The first independent reviews found it.
`doctor` refused the compose file's relay, and (reasoned) the systemd units couldn't read TLS keys or bind port 443.

## Cause

The role is guessed from a key that compose gave only in the environment. The units run as a user with no group and no capability.

## Fix

Compose's `relay.toml` and `indexer.toml` have an empty `upstream`, which the environment replaces.
The drop-in `deploy/systemd/tls.conf` adds a group that may read the key, and the capability for low ports. A credential would be a copy made at the start, so each renewal would need a restart.

## Cost

The drop-in gives up the unit's user namespace, in which the capability would not count. systemd scores the exposure at 1.9 of 10.
**systemd has still never started a unit.** The drop-in is checked only with `systemd-analyze`.

## Review

An independent tester read the fix, and found no fault. Neither compose nor systemd was run. `doctor` still guesses a role from the file alone, so a relay's own file with `upstream` only in the environment is still refused (reasoned).
