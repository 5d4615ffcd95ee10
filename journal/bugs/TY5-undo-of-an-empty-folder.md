# TY5: `upgrade --undo` of a folder that was empty leaves this release's files

Component: operating and upgrading
Status: fixed
Tests: `an_empty_folder_starts_from_the_final_state_and_has_nothing_set_aside`

An independent test of [TW4](TW4-an-empty-disk-during-the-halt.md)'s fix gave empty folders the final state of a bridge of bb0feab3, and undid that. The command said that it had left nothing, but the old release refused the files. It showed 2 times of 2. Nothing is lost, since the folder was empty.

That fix caused it: it makes a new replica, which the conversion then keeps as the old files. For the same reason, `--from` no longer notices a wrong `data_dir`. The fix stays, since the old bug left Quay halted.

## Fix

[The converter for rules 5](../rules-5.md) writes a fresh folder from a final state, and then sets aside whatever old files there are. So it makes no replica first. `--undo` is deleted.

`--from` still fills any empty folder, a mistyped `data_dir` too. The node in the right folder then refuses to start, and says what to run.
