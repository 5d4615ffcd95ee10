# TI4: `ceremony state --config` erased a sound log

Component: storage and syncing
Status: fixed
Tests: `reading_the_last_state_changes_no_file_and_gives_no_older_state`

An independent test damaged the first checkpoint of a stopped operator. The command emptied its log, and with that the last copy of a confirmed payment.

**Cause.** It opened a replica on the folder itself, without the checkpoint's copy, and a replica mends by dropping.

**Fix.** It opens copies of the files, that one included, and fails if the log is damaged or runs past the state. It needs room for them in the temporary folder. The test was seen to fail first.

The first case was rerun on real processes, and passed.
