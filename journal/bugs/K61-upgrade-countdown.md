# K61: Cheats can halt Quay at an upgrade that three honest sequencers ignore, or use up its countdown after a halt

Component: operating and upgrading
Status: open
Tests: `a_leader_that_hides_how_long_quay_was_down_does_not_use_up_an_upgrades_notice`, `a_leader_is_refused_only_for_hiding_a_long_halt_during_a_notice`, `a_cheats_signal_starts_no_rules_that_a_quorum_of_honest_sequencers_lacks` (expected to fail)

## How it showed

The first reviews listed it, from the project's own documents and journal.
After a halt a leader brought the missed blocks one at a time, and never said how far Keelchain had got. Honest voters agreed, and the new rules started with no time passed.

## Cause

The countdown starts again only if Quay knows that it is behind, and a leader could leave that out of its facts. Cheats' signals also count towards the quorum.

## Fix

The countdown. While a notice runs, a voter that is over 12 Keelchain blocks past a leader's facts refuses them, unless they admit to a lag that starts the notice again. The state's rules are unchanged.

Timing the notice by Quay's clock would not have done. That clock runs on through a halt, and a leader may also hold it at its parent's time.

## Cost

A cheat can still hide 12 blocks of a halt. During a notice, with Quay that far behind, an honest leader whose Keelchain node trails the voters' by 6 blocks or more has its facts refused.

## What is left

Cheats can signal, let the new rules start, and fall silent. Quay then stands still until the honest sequencers that ignored the whole notice install the release.

No threshold cures that. A quorum of 9 honest sequencers is sure to be ready only if all 12 have signalled, and then one cheat blocks every upgrade, even one that mends a theft.
Going back to the old rules after a silence needs agreement that no block was confirmed under the new ones, which the sequencers that can't execute such a block can't check.

## Review

An independent review, which ran nothing, agreed that no threshold of signals cures this, but refuted the claim that the sequencers left behind can check nothing. They can count signatures: of four sequencers that vouch for a block, one is honest.
At least six honest ones have upgraded, so the rest could go on voting for the order of blocks that six have executed and vouched for. Quay would then need no way back.
That is large, and it has a price: while three lag, six cheats could certify an invalid block, where it now takes nine. Seals would still wait, unless they were given on the same word.

An independent tester found, on real processes, that the fix can halt Quay during a notice. With one of four sequencers down, and another's Keelchain node stalled 3 blocks past Quay and 15 behind the rest, no block came in 75 s, in 2 runs of 2.
The stalled one always proposes facts that the others refuse, and it can't vote for theirs. The old code made 20 blocks in that time, and the new one 17 with no notice, though both with long gaps; Quay went on once the node was mended. That is [N281](N281-stalled-node-halts-a-notice.md).

## Where it stands

The review's fix for the halt has not been tried. It was read again on 2027-01-09, and no cure was built.
