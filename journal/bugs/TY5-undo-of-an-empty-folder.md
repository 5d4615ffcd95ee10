# TY5: `upgrade --undo` of a folder that was empty leaves this release's files

Status: open
Tests: `undoing_the_conversion_of_an_empty_folder_leaves_it_empty` (expected to fail)

An independent test of [TW4](TW4-an-empty-disk-during-the-halt.md)'s fix gave empty folders the final state of a bridge of bb0feab3, and undid that. The command said that it had left nothing, but the old release refused the files. It showed 2 times of 2. Nothing is lost, since the folder was empty.

That fix caused it: it makes a new replica, which the conversion then keeps as the old files. For the same reason, `--from` no longer notices a wrong `data_dir`. The fix stays, since the old bug left Quay halted.

A fix was not reached. Deleting those old files would also stop a second `--from` with a later state, so the conversion should learn to start from nothing.
