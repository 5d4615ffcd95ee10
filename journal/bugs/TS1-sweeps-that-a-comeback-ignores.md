# TS1: On old images, Quay resumes beside a Sweep that only a lost block explains

Component: rules
Status: fixed
Tests: `members_on_images_from_before_a_rescued_deposits_address_wait_for_consent`, `a_sweep_of_an_older_address_shows_its_block_whoever_has_joined_since`, `a_rescue_shows_its_block_though_the_state_lacks_its_address`, and the rest of `traces::`

An independent test of [TR1](TR1-traces-that-did-not-count.md)'s fix restored every member from images that were older than a deposit of 7 coins and a transfer of 5. Quay resumed unaided, with no alarm. The transfer was lost, and the deposit was neither minted nor refundable.
It showed two ways, each 2 times of 2, and the sequencers held back in both controls.

- The address was from before a sequencer's replacement. Its Sweep took the key path, which still needs every present operator.
- The address was opened after the images, and one operator was down. Its Sweep took the rescue leaf, so its witness names the present seal.

## Cause

The comparison had a list of outputs that the state knew, and borrowed its test of an address from the rule for graphs. It never asked who must have signed.

## Fix

It [now asks that](../old-images.md#keelchain-as-a-witness), for each path. A key path counts by its operators alone. A leaf counts if it demands a seal that needs an honest sequencer, whatever output it spends, and the transaction is for a plan or a lot that the state hasn't reached.
That also covers a rescue of an address from before an operator joined, and the Release, Take or Redeem of a lot whose own Sweep showed nothing. The mempool is searched for Quay's own Claim too.

Writing the rule showed one more hole. A plan's Sweep passed as known before the state had its graphs, though nobody signs it until then.

The test on real processes is the second way, and was seen to fail without the fix. We repeated the first way only in `traces::`, whose new tests came with the fix.

## What was ruled out

- **Counting every sealed transaction that the state doesn't know.** The state forgets some that can still be mined, such as Branches, and whoever kept one could hold back every restart.
- **Looking for the seal's keys in a script.** A stranger can put them after an `OP_SUCCESS`, inside a push, or in a leaf of a later version. A miner can put any witness on an output of a later version, so the spent output is fetched too. That last check has no test.

## Cost

One more call to Keelchain for each 2,000 lots, and one for a transaction that has such a leaf. A Sweep by the key path of an address that the state lacks still shows nothing: that is in [N422](N422-images-of-disks-drop-blocks.md#what-is-left).

## Review

An independent test repeated both ways on real processes, and the sequencers held back. It killed all four of them 34 times, and none was held back falsely. It also found [TY4](TY4-known-terms-under-a-new-roster.md), in what the fix leaves.
