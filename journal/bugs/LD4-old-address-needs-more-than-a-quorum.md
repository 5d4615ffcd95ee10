# LD4: After a sequencer is replaced, older deposit addresses need more than a quorum

Component: signing
Status: open
Tests: `a_quorum_and_an_operator_sweep_an_older_address_though_a_share_was_not_repaired` (expected to fail), `a_quorum_and_an_operator_sweep_an_address_from_before_a_replacement`, `an_heir_gets_its_places_share_and_can_help_the_next`, `no_helper_adds_up_a_box_that_its_sender_copied`, `a_repair_that_a_helper_spoils_begins_again_with_others`

The case that showed it is fixed.

## How it showed

In an independent test, one seat of four was replaced. Another sequencer and an operator then stopped. A deposit to an address from before timed out, and was left to its Refund.

## Cause

With an operator away, a Sweep needs a quorum of the address's own seal, in which the newcomer had no part. `ferry_seal_margin` doesn't count addresses.

## Fix

The others [repair the seat's share](../share-repair.md) of each earlier FROST key for the newcomer. The test that is still expected to fail is the same case with the repair left out.
On real processes the first case is now minted after 6 blocks. So, after 7, were deposits under two earlier keys, once one seat had changed hands twice, a helper had been killed during each repair, and the newcomer had lost its disk.

We had thought that this needs a refresh of all the shares too. It doesn't: the newcomer gets only what the replaced holder had, and a bound on the seats keeps a succession of cheats short of a quorum.

## A spoilt repair

One helper could spoil a repair for good, with a wrong piece that names nobody, or by silence while it answers heartbeats. A repair that isn't done in 24 blocks now begins again, with helpers drawn afresh. The test was seen to fail.
Nine of eleven must help, so one cheat is left out after 5.5 tries on average, and two after 55, which is nine days (derived). It was not run on real processes.

## What is left

An address fixes its seal for good. With an operator away its Sweep needs a quorum of that seal's keys or shares, and no message among fewer can make the signature. So a replacement still costs an older address a spare in these cases:

- Three of the eleven other holders cheat. The eight honest shares are too few to repair a ninth.
- The address has the seal in script, whose keys can't be passed on.
- Five other seats have been repaired already. A sixth could give a quorum to three cheating makers and six cheating heirs, and coins come before availability.

Nor can a newcomer among the operators rescue an address from before it joined. In each case the deposit is swept once all of its operators or enough sequencers are back, or else refunded.

## Review

An independent reader tried three cures. A key that outlives seats is the same shares. A leaf for the sitting committee would have to name future keys. And operators can't sweep alone, since an absent one is the case.
None refutes the first two cases. The third is a choice: repairing a sixth seat is possible, and would trade coins for availability.

A second review found that the argument stands only in part. A holder that leaves willingly could hand its share over, and refusing a sixth repaired seat is a choice. So it stays open.

## Where it stands

We see no fix for the first two cases once the old holder is gone, and refuse the third on purpose. A hand-over by a holder that leaves willingly has not been tried.
