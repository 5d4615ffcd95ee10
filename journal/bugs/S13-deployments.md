# S13: Two documented deployments don't work as written

Status: open
Tests: `it_knows_the_role_of_composes_relay`

## How it shows

The first independent reviews found it.
`doctor` refuses the compose file's relay, as the test shows, and (reasoned) the systemd units can't read TLS keys or bind port 443.

## Cause

The role is guessed from a key that compose gives in the environment, and the units pass in no credentials.

## What to try

Put the key in the file, and add credentials and the capability.
