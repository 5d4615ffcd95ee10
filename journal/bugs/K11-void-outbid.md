# K11: Above about 45 times normal fees, a reclaim waited until fees fell

Component: operator
Status: open
Tests: `a_user_with_no_coins_gets_past_a_parked_payout_at_sixty_times_normal_fees` (expected to fail), `a_batch_that_nobody_offered_to_pay_lets_its_users_out_though_no_void_is_mined`, `a_reclaim_ends_at_seventyfold_fees`, `a_void_outbids_a_parked_payout_at_sixty_times_normal_fees`, `a_user_who_names_a_fee_rate_takes_either_timeout_path_at_any_fees`

## How it showed

The first reviews had a cheating operator park a Payout that the Void couldn't outbid.

## Cause

A Void's fee came from the baton alone, and nobody could add to it.

## Fix

A Void that takes a third of its baton or more has an anchor. Cheaper ones have none, so a stranger can't make Quay's own raises dearer. `ferry wallet reclaim --fee-rate` adds a child,
in the way that [K12](K12-escape-needs-a-bump.md) describes. If a cheaper rival is in the mempool, the child also pays for what it replaces ([N115](N115-good-void-replaced.md)).

The first two tests now have their user add that child. As they were written, with a user who pays nothing, they can pass only by a larger baton, which moves the line and leaves it there.

## Cost

Such a Void is 13 vbytes larger. A user with no Keelchain coins still waits for fees to fall, since any sum that is paid ahead is outbid at some rate (`held_such_a_withdrawal_ends_once_fees_fall`).

## Review

An independent tester ran it on real processes at about 1,500 times normal fees, where a child on the anchored Void worked, but did not park a Payout. When fees doubled between two Voids, with nobody cheating, the wallet paid 2 coins to replace Quay's adequate Void with the older one that a sequencer still listed. The two changed tests keep their limits and assertions but now need the user's coin, and their child is made by a test helper, not by the wallet's code.

## A batch with no offer

Nothing that pays such a batch can have been sealed, so it needs no Void. Its users now leave it once the Void has been unmined for 36 blocks, at any fees and with no coins of theirs. That covers operators who have simply gone. The test was seen to fail first. On real processes at 6,000 times normal fees, such a reclaim ended in 37 blocks, and before had not in 60.
They don't leave at once, since a Void also rules out a Payout by the other side of a fork.

## What is left open

Once a Payout is approved, only a mined conflict makes a reclaim safe, and somebody must pay for that on Keelchain. The escrow can't: it is in the vault, which opens only by whole lots.
An operator could pay for the Void and be credited from the escrow, but the timeout path is for when there is none.

## Where it stands

No fix has been tried for a batch that has an offer, and we know of none. It was read again on 2027-01-09, and no cure was built.
