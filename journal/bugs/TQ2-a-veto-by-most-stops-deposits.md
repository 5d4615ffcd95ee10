# TQ2: With a veto by most operators, fewer than k that were away stopped deposits

Component: operator
Status: fixed
Tests: `with_a_veto_by_most_operators_fewer_that_are_away_hold_up_no_deposit`

An independent test of [H1](H1-left-out-of-lots.md)'s fix found it before any release. At a veto of 2 of 2, or 3 of 4, deposits timed out once the absent operators' stake outputs were used up.

**Cause.** A lot needed k claimants, but only all but k - 1 signers, which is fewer if k is over half. Absent operators buy no stake outputs.

**Fix.** A lot needs k claimants, or as many as it has signers if that is fewer. The rule for migrating it is the same, or such a lot would migrate again and again. Operators that are there still count, so a large deposit can't shut them out.
The test was not run before the fix. The tester's script failed before it, and now passes.

**Cost.** If k is over half, all the honest operators are away and out of stake outputs, and all who sign cheat, a lot can still be closed to the honest ones. So many cheats leave too few to veto, so that setting doesn't bear them anyway.
