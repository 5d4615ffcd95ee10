# OT6: A spare node's password was written to the public network file

Component: founding and recovery
Status: fixed
Tests: `no_output_log_or_public_file_has_a_password`; `no_part_of_any_password_is_shown`

An independent test of the tools found it. `ceremony accept --keelchain A,B` took the login out of the first URL only.

It now uses `NodeUrls::without_logins`, which is the one way to show such a list. [ST6](ST6-password-in-the-log.md) has the rest, and the cost. Change any password that is in a network file from an earlier release.

The tests were not run without the fix, and the case that showed it has not been rerun.

The first case was later rerun on a release build of da0c9fd5, and passed.
