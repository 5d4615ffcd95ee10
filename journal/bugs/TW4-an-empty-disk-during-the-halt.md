# TW4: After an upgrade's halt, Quay never resumed if it needed a sequencer with an empty disk

Component: operating and upgrading
Status: fixed
Tests: `a_sequencer_that_lost_its_disk_during_the_halt_makes_up_the_quorum`

An independent test emptied two of four sequencers' disks during the halt. Quay stood still 3 times of 3, whatever the owners consented to, and `ferryd upgrade --from` refused the empty folders. Starting such a node once, and then repeating the command, did work.

**Cause.** No header certifies a converted state's root, so no node offers a snapshot until Quay has a new block. And the command refused an empty folder, to catch a wrong `data_dir`, before it looked at `--from`.

**Fix.** With `--from` it begins a replica there, and converts that. Without it an empty folder is refused as before.

**What is left.** The owner must run that command, as every owner must during a halt. Serving `final-state` to peers would spare that, and was not built.

The test was seen to fail without the fix, and the first case now passes.

The first case passed again at 40797c81, but an independent test of the fix found [TY1](TY1-a-handed-state-passes-for-a-witness.md) and [TY5](TY5-undo-of-an-empty-folder.md).
