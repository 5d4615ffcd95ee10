# H8: A forged roster in an operator's mirror keeps it from vetoing a theft

Component: operator
Status: fixed
Tests: `nor_do_decoys_under_its_own_number`, `nor_does_one_that_gives_the_claimant_another_key`, `a_mirror_takes_only_rosters_that_follow_from_the_founders`, `no_later_roster_moves_a_lots_stake_outputs`

Also reported as K47.

## How it showed

An independent review gave a mirror one made-up roster, as 9 sequencers can once they have moved Quay to unknown rules. With the veto at 1 and the honest operator running,
Keelchain accepted an accomplice's Take. In a second test, decoy lots under the operator's own number kept the real Veto from being sent.

## Cause

A replica checks each roster against the one before, and the mirror didn't. Two readers then leant on what such a roster could change: a claimant's stake output came from the newest roster,
and an operator knew its own lots by its number.

## Fix

- The mirror applies the replica's check, now `RosterVersion::follows`. An operator puts the founders into its mirror as it starts, so that the chain begins with its own genesis.
- A lot's stake outputs derive from that lot's roster.
- A lot is the operator's own if its key is in the covenant.

## Cost

The mirror verifies each roster once. After a forged one it copies nothing more, and raises `mirror_stale`. The operator has signed no lot under such a roster.
A watcher that is no operator still takes the founders from Quay, on its first start.

## Changed tests

`a_claim_whose_graph_panics_shields_no_other` got its panic from a state with no rosters, which is now a plain error. Its state now lacks the settings instead, and panics as the Veto is made. What it asserts is the same.

## Review

An independent review read the fix, and found no way around it. It ran no new attack. In the changed test the claim is derived, and `Objection::new` then reads the missing settings inside the same guard, so it is as strict.
