# TW3: After a rotation, the owner was told to send a bond to the old key

Component: rules
Status: fixed
Tests: `no_bond_is_asked_for_a_key_that_has_rotated`, and `OperatorBondShort` in `deploy/prometheus/alerts.test.yml`

An independent test rotated a stolen key, and kept its node running as the manual says. That node met the rule of `OperatorBondShort`. Its remedy, `ferryd operator bond`, asked for 10 coins to the old key's account, and was refused once they were there.

**Cause.** The bond moves with the seat, and neither the alert nor the command asked whether the key still had one.

**Fix.** Both ask. Each test was seen to fail without its fix, and the first case now passes.

Its script was run again at 40797c81, when others tested these fixes, and passed. No further attack is on record.
