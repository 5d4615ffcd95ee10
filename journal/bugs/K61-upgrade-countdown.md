# K61: Cheats can halt Quay at an upgrade that three honest sequencers ignore, or use up its countdown after a halt

Status: open
Tests: `a_leader_that_hides_how_long_quay_was_down_does_not_use_up_an_upgrades_notice`

## How it shows

The first reviews listed it, from the project's own documents and journal.
After a halt a leader brings the missed blocks one at a time, and never says how far Keelchain has got. Honest voters agree, and the new rules start with no time passed.
The halt at an upgrade that honest sequencers ignore is reasoned.

## Cause

Their signals count towards the quorum, and the countdown goes by Keelchain's height alone.

## What to try

Time it by Quay's clock too. A larger quorum would let them block upgrades.
