# M1: A few least deposits to an old address stop all deposits for two days

Component: operator
Status: fixed
Tests: `m1_nor_do_they_when_one_sequencer_withholds_its_share`, `m1_nor_do_they_when_that_addresses_signers_answer_at_the_last_moment`, `three_least_deposits_to_an_old_address_stop_no_other_while_one_sequencer_is_down`

## How it showed

The first independent reviews found it.
After three payments of 0.001 coin to an address of an earlier roster, a user's deposit got no plan before its timeout, and Quay kept
3,447 stored plans. It took one absent sequencer after a replacement, or an old roster of cheats that answered at the last moment.

## Cause

Such a Sweep uses all of its plan's time, and nobody can be accused. Quay planned it again at once, oldest deposits first, while
slow plans shrank the signing window to its floor. So a few pools held every place.

## Fix

A pool that has had a stored plan, and has no deposit that all the present members guard, gives way (`must_give_way`).
Such pools share half of the window. From their fourth plan they also pause, twice as long each time, up to a sixteenth of a deposit's timeout.

In both tests in memory the user is minted in 6 blocks, as with no attack. The first leaves 20 plans in the state.

## Cost

A deposit to an old address whose first Sweep fails may wait for its next plan: up to 18 blocks by itself, and longer while an attacker
keeps that half of the window full. It can then be left to its Refund, which [N60](N60-old-address-waits-behind-bait.md) describes.

## What was weighed

Planning no rescue while its seal's keys are suspended was tried and dropped: a sequencer that only withholds its share is never suspended,
and the test on real processes waits for those plans.

A pause alone leaves about ten plans for each pool, and an attacker can start several pools a block. Keeping old addresses out of
other deposits' pools would give each its own lot, and so use up stake outputs.

## Review

An independent review paid an address that can't be sealed in every block, 0.001 coin or 2, pooled with the user's deposit. A deposit to a present address was still minted in 6 blocks.
One to an old address took 292 ([N60](N60-old-address-waits-behind-bait.md)), and the new rule could make slow blocks ([N62](N62-giving-way-is-slow.md)).

By reading: a fee at an old address pays for no migration, and migrations are planned once a Keelchain block, so they can fill the window only until their deadlines.
A shared pool gets three plans before it is split, which raises what its honest deposits pay to four times the going rate.
