# N422: Sequencers on old images of their disks drop confirmed blocks

Component: sequencer and consensus
Status: fixed
Tests: `old_images::`, `commitments::`, `traces::`, `sequencers_on_old_images_wait_for_an_operator_and_drop_none_of_its_blocks`, `sequencers_on_old_images_are_not_misled_by_an_operator_that_stopped_at_that_moment`, `a_sequencer_that_returns_long_after_its_blocks_were_dropped_raises_the_alarm`

## How it showed

An independent review moved all four sequencers' folders aside, ran on from copies, and had a payment confirmed. It then killed them and moved the old folders back, with every other node down.
Quay went on after 2 s without the payment, with no alarm and no consent. An independent test did the same with images of their disks. With 12 sequencers it takes six.

## Cause

An image keeps inodes and birth times, so its [mark](../original-folders.md) is true. It is just what a power cut at that moment would have left.
A start asked each member once, and took silence for an answer.

## The first fixes

Sequencers that restart together [wait for an operator that was following](../old-images.md), or for consent. That entry has the options and the cost. With the images of the first case they now hold back.
They also hold back if Keelchain shows a sealed spend that their state lacks. That test was seen to fail first. The independent test's images were tried again, and the sequencers held back.

That check first looked only at batons. Writing the proof below showed that Keelchain had more to tell, and a test confirmed it: on images from before a deposit, Quay resumed, and so would have taken the Sweep for a Refund.
Sweeps, Releases and spends of lots now count too. The test was seen to fail first. The independent test's images were tried once more, and the sequencers held back.

An independent test refounded a bridge after such a hold-back, and an operator lost the 2 coins of a withdrawal that only the lost blocks held. That is [N2850](N2850-a-lost-withdrawal-is-charged-to-nobody.md).
A deposit of the lost blocks is minted: see [U38](U38-what-a-refounding-can-miss.md).

## What they left

An operator can come back with the sequencers in the state of that same moment: from an image of its own, because it stopped within 5 s of theirs, or because it lies. If every holder was down too, only Keelchain could tell.
It showed nothing of transfers, nor of the usual Sweep of a new address, whose deposits were then lost. The argument that nothing more could be told [was refuted](TR1-traces-that-did-not-count.md) [three](TS1-sweeps-that-a-comeback-ignores.md) [times](TY4-known-terms-under-a-new-roster.md).

## Fix

Quay now [commits to its blocks on Keelchain](../quay-commitments.md) after users' requests, mints and restarts. The search of Keelchain's blocks is deleted.

## What is left

The blocks since the newest commitment that the sequencers' Keelchain nodes hold, and a Sweep that is mined without its commitment. [No rule can end the first](../old-images.md#what-cant-be-had), so both are in the trust table.
They are held by `but_blocks_that_no_commitment_has_followed_are_dropped_unnoticed`, `transfers_after_the_newest_commitment_are_dropped_unnoticed` and `a_sweep_that_is_mined_without_its_commitment_shows_nothing_until_that_is_sent`.

Deleting the search gave something up. It had noticed a Sweep by itself if that was a rescue or its address was open, and a later lot's Release or Redeem. Those now show only by a commitment.
So they go unnoticed while no commitment reaches Keelchain, and on a bridge that has too few lanes to make any.
