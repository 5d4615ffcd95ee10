# N422: Sequencers on old images of their disks drop confirmed blocks

Status: open
Tests: `members_on_images_from_before_a_payout_wait_for_consent`, `members_on_images_from_before_a_deposit_wait_for_consent`, `traces::`, `sequencers_on_old_images_wait_for_an_operator_and_drop_none_of_its_blocks`, `a_sequencer_that_returns_long_after_its_blocks_were_dropped_raises_the_alarm`, and two that are expected to fail: `sequencers_on_old_images_are_not_misled_by_an_operator_that_stopped_at_that_moment` and `a_sweep_by_the_key_path_of_an_address_that_the_state_lacks_shows_its_block`

## How it showed

An independent review moved all four sequencers' folders aside, ran on from copies, and had a payment confirmed. It then killed them and moved the old folders back, with every other node down.
Quay went on after 2 s without the payment, with no alarm and no consent. An independent test did the same with images of their disks. With 12 sequencers it takes six.

## Cause

An image keeps inodes and birth times, so its [mark](../original-folders.md) is true. It is just what a power cut at that moment would have left.
A start asked each member once, and took silence for an answer.

## Fix

Sequencers that restart together [wait for an operator that was following](../old-images.md), or for consent. That entry has the options and the cost. With the images of the first case they now hold back.
They also hold back if Keelchain shows a sealed spend that their state lacks. That test was seen to fail first. The independent test's images were tried again, and the sequencers held back.

That check first looked only at batons. Writing the proof below showed that Keelchain had more to tell, and a test confirmed it: on images from before a deposit, Quay resumed, and so would have taken the Sweep for a Refund.
Sweeps, Releases and spends of lots now count too. The test was seen to fail first. The independent test's images were tried once more, and the sequencers held back.

An independent test refounded a bridge after such a hold-back, and an operator lost the 2 coins of a withdrawal that only the lost blocks held. That is [N2850](N2850-a-lost-withdrawal-is-charged-to-nobody.md).
A deposit of the lost blocks is minted: see [U38](U38-what-a-refounding-can-miss.md).

## What is left

An operator can come back with them in the state of that same moment: from an image of its own, because it stopped within 5 s of theirs, or because it lies. Or all sequencers come back on images, and those are from before any operator ran, or every operator is back without the blocks.
If every holder is down too, only Keelchain can tell. The blocks are dropped if all that they left there is among these:

| what they left | could a better comparison tell? |
| --- | --- |
| Nothing, as after transfers, or only Claims, Merges, Cashes or Branches | No, since one cheat can send each with no later block. By reading, a Branch could tell on a bridge that has never begun an Escape |
| A Sweep by the key path, of addresses that the state lacks. **That is the usual Sweep of a new address, and its deposits are lost too** | Only if the state has those terms under an earlier roster: [TY4](TY4-known-terms-under-a-new-roster.md). Its witness is one signature by a key that can't be derived without them, and a stranger can copy all the rest |
| A Sweep under keys that may all be cheats', or under a seal that was made after the images | Not under cheats' keys, nor a new FROST key. A new seal in script shares most keys with the old, and is not looked for |
| A Sweep by the key path, of an open address, whose deposit is older than the state's buried block and had not been read | Yes, by fetching every input of whatever is stamped as a Sweep. Any stranger could then slow each comeback |
| A transaction that is only in the mempool, and spends nothing that the state knows | Yes, by reading the whole mempool, which strangers can fill. It counts once it is mined |

[The rows that say no can't be told from a power cut](../old-images.md#what-is-left-cant-be-told-from-a-power-cut), with today's transactions. A Sweep that published its first deposit's script tree would prove its key path, and so end the second row. That changes every Sweep's txid, and has not been tried.
A holder that returns raises `quay_forked`.

The argument's first form [was refuted](TR1-traces-that-did-not-count.md), and [so was its second](TS1-sweeps-that-a-comeback-ignores.md). So was its third, by [TY1](TY1-a-handed-state-passes-for-a-witness.md) and [TY4](TY4-known-terms-under-a-new-roster.md). It admits cases that could be told, so this stays open.
