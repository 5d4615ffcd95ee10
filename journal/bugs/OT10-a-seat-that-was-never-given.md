# OT10: A seat that was never given

Component: sequencer and consensus
Status: fixed
Tests: `a_sitting_key_that_only_changes_its_addresses_is_refused`

An independent test had a sequencer apply with new addresses and its old key. `ferryd sequencer replace` reported success, and cast no vote.

**Cause.** It asked only whether the key had ever sat.

**Fix.** It compares the whole candidacy with the handover. It and `apply` refuse any other key that has sat, and say that a new one is needed. The test came with the fix.

Rerun, the first case now stops in its set-up, at that refusal by `apply`. So its `replace` was not rerun.

A copy was then run on the programs of `f72f98c4`. It puts the sitting key into another's candidacy by hand, and `replace` refused that at all three sequencers, as `apply` had. It changes more than the set-up, since it takes those refusals for a pass. A second reader agreed that a refusal is the fix.
