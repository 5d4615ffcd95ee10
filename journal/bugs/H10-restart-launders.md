# H10: A restart makes an operator trust a state that it had raised an alarm about

Component: operator
Status: fixed
Tests: `a_restart_makes_no_operator_trust_a_forged_balance`, `a_lie_that_was_told_while_it_was_down_is_caught`, `and_after_a_false_fact`, `after_blocks_that_it_missed_it_takes_its_owners_consent`, `damage_to_one_file_ends_no_breach`

An empty disk is [K45](K45-empty-disk-trusts.md).

## How it showed

An independent review forged a balance, waited for the operator's alarm, and restarted it. It then offered to pay the forger, with no alarm.

## Cause

An operator kept nothing of what it had checked, and trusted whatever state it caught up to.

## Fix

It keeps a *standing* in a file of its own: its checked landmarks, and its breach. The breach is written before the alarm rises. As it starts, it looks for the last landmark's digest in its replica, and checks every fact from there on,
claiming nothing until that is done. If the block is missing or differs, it has missed blocks: see [H3](H3-operator-away.md). A fresh sync of Quay leaves the file alone.
The saved landmarks also let it vouch for others after a restart. Only a vouch, or the owner's file `accept-snapshot`, ends a breach.

## Cost

One small write for each Keelchain block. An owner must now create a file where a restart used to do, also after a false alarm from a faulty Keelchain node.
With the veto on, an operator that was down for longer than Quay keeps blocks stops, and vetoes new claims, until its owner consents.

## Changed tests

- The helper `restart` in `going_on.rs` writes `accept-snapshot`, as the runbook now says. What its tests assert is the same.
- `after_blocks_that_it_missed_a_restart_is_enough` is now `after_blocks_that_it_missed_it_takes_its_owners_consent`. It and `and_after_a_false_fact` first check that a plain restart keeps the alarm.
- The helper `until_heard_by` panicked if a node that had just started showed no height yet, which failed one run of this bug's test. It now goes on waiting.

## Review

An independent review found no way to a lot through a restart with the veto off, short of an empty disk. It found four faults, and mended each:

- With the veto on, a restart still laundered forged approvals: [N40](N40-restart-spares-forged-claims.md).
- The fix gave an honest operator two false alarms that last: [N41](N41-log-outruns-landmark.md) and [N43](N43-old-ejection-looks-false.md).
- By reading, damage to the standing's one row was taken for a new disk, and so ended a breach unnoticed. It is now written to two files, which doubles its writes.

Reasoned, and not tried: facts from an absence are checked against the newest state, which lacks lots that are gone and shows graphs that came late. So a hidden input or a withheld graph from that time can pass. Either matters only with the veto on and an accomplice.

The changed tests are as strict as before. `restart` consents even where no breach was saved, but the runbook's cases with a breach first check that a plain restart keeps it. `until_heard_by` waits for the same height, with the same limit.
