# TF2: A password with an unescaped sign was published

Component: node runtime
Status: fixed
Tests: `a_password_with_an_unescaped_sign_is_not_shown`, `a_password_that_reads_as_something_else_is_noticed`, `a_password_that_reads_as_a_port_is_named_as_the_cause`, `no_output_log_or_public_file_has_a_password`

## How it showed

An independent test gave `ceremony accept` a spare node whose password was `2024#secret`. The network file had all of it.

## Cause

`ann:2024` parses as a host and a port, so the rest was kept as a fragment. A comma can likewise cut a password in two.

## Fix

The first fix had `accept` refuse such a list. That left logs and `doctor`, which showed such a URL from a configuration.
Now nothing is shown of a URL in which an `@` is left over after the login is taken out, if a `:` came before it. Nor is such a URL called, since that would send part of the password to a host with the user's name. The error says to percent-encode it.
A list in which a later entry has a login and no scheme may have been cut inside a password. It is still called, but none of its entries is shown.

Two siblings published a login outright: `ceremony accept --indexer`, in the network file, and `ferryd operator announce`, on Quay. Both now refuse one. Cards and candidacies already did.

## Cost

In a Keelchain URL that has a port or a password, an `@` in the path must be written `%40`. For `accept`, a spare with a login needs its `http://`.

## What was run

The first and third tests were seen to fail without the fix. The last failed where `accept` went on to write an `--indexer` with a login, so its later steps were not seen to fail. It runs `doctor` on the first case's kind of URL, and now also covers the wallet service and `ferry web`.
