# TR1: Sequencers on old images passed over a dearer Release, and a Take

Component: rules
Status: fixed
Tests: `a_dearer_release_shows_its_own_approval`, `a_payout_a_release_and_a_take_each_show_their_approval_and_a_false_claim_shows_none`, `quays_own_claim_shows_the_block_that_began_its_escape`

An independent test set out to refute [N422's argument](../old-images.md), and did. It took images while a Claim waited, and raised fees so that a dearer Release was sealed and mined. Quay resumed without a payment, and the honest operator forfeited 5 coins.
It also resumed beside a Take whose Release the state had not buried.

**Cause.** The comparison took any claim that the state had approved to explain all that followed from it. But each Release needs its own approval, and a Take needs the block that buries one. Our own test asserted the wrong answer for the Take.

**Fix.** Both count now. So do the three that the same test named by reading: Quay's own Claim, a spend of an escape output, and an Unsweep of a planned lot. The last two have no test. The tests came with the fix.

Both first cases were rerun, and the sequencers held back.
That was once for the Release, and three times of four for the Take. In the other run no sequencer answered at all after the restore, its logs were not kept, and we don't know why.
