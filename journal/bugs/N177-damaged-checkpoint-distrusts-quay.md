# N177: One flipped bit in an operator's checkpoint leaves it distrusting an honest Quay

Status: open
Tests: `a_replica_keeps_its_place_though_a_bit_flips_in_its_checkpoint`

## How it showed

An independent tester flipped a bit in an operator's `checkpoint.v1.redb` and restarted it, on a bridge whose sequencers no longer had block 1. It raised `quay_untrusted`.
With the veto on, it vetoed another operator's honest Claim, which cost that one its stake. With the veto off and no other operator up, it stayed in quarantine until its owner consented. With another up, a vouch ended that in seconds.

## Cause

The checkpoint is the only copy of the state under the log. Without it `Replica::open` starts from the genesis, the node is sent a snapshot, and the operator counts every block before that as unchecked. The rest is as in [N68](N68-outage-vetoes-honest-claims.md), with no outage.

## What to try

No fix has been tried yet. The test shows the replica's part alone.

- Have an operator's replica write each checkpoint to two files, and load the second if the first is damaged. Prune the log only up to what both hold. Sequencers shouldn't pay for that, and tests that remove the checkpoint to force a snapshot must then remove both.
- Fetching the state at the damaged checkpoint's root won't do, since no other node keeps that state.
