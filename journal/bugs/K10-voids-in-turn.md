# K10: A lane's unmined batches were voided one after another, so a later one's reclaim took over 18 blocks

Component: operator
Status: fixed
Tests: `a_reclaim_waits_only_for_the_first_void_of_its_lane`, `a_payout_that_follows_the_void_keeps_its_users_in_their_batch`, `seed_269776_a_lanes_second_batch_is_voided_in_time`, `seed_257194_and_while_sequencers_are_replaced`

## How it showed

The simulation found it at seed 269776, and the first reviews confirmed it. A reorg left two batches unmined in one lane, and a miner was paid to leave out six Voids of each. With six batches it took 48 blocks.

## Cause

A withdrawal left its batch only when that batch's own Void was buried, and each Void spends the baton that the one before makes.

## Fix

When a batch is settled, Quay follows the lane's approved attempts from the buried baton. A later batch that is reclaimed, and has no Payout among them, can never be paid, so its users leave it at once
(`empty_unpayable_batches`). The empty batch keeps its place and is voided in turn.

One review wanted a Void to end all later batches, and another objected that their users may be new. This touches only batches that have timed out and been reclaimed, and takes no Payout from anyone.

## Cost

None in fees. A batch with a Payout that could still be mined needs its own Void, as it must. So a cheating operator that offers one on each baton, and also bribes miners, still delays a reclaim for as long as it pays them.
A Void that ended later batches wouldn't stop that either: the cheat can have its own Payout mined in that Void's place.

## Review

An independent tester read the change for a way to be both paid and reclaimed, and for clashes with splits, refills and funding locks, and found none. The tester ran the five tests of Voids, which pass, and ran neither the seeds nor this case on real processes. The older test of delayed Voids keeps its limit, and the seed's test only lost its expected failure.
